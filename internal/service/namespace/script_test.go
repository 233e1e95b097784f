package namespace

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/scripttest"
)

func TestScripts(t *testing.T) {
	scripttest.Suite{
		NewMachine:   func() *fsm.Machine { return NewMachine(MachineConfig{}).Machine },
		RunCommand:   runScriptCommand,
		DescribeRows: describeRows,
	}.RunScripts(t)
}

// runScriptCommand takes the command ID from the argument id, or else from ref.
func runScriptCommand(s *fsm.Standalone, command scripttest.Command) (output string, err error) {
	path, ref := shard.Key(cmp.Or(command.GetString("path"), "file")), command.GetID("ref")
	header := fsm.Header{
		Key: path, ID: cmp.Or(command.GetID("id"), ref), Epoch: command.GetEpoch("epoch"),
		Expires: core.Timestamp(command.GetNumber("key-expires")),
	}
	switch command.Name {
	case "link":
		result, err := linkCommand.CallStandalone(s, header, parseLinkRequest(command))
		return "linked ref " + scripttest.FormatName(result.Ref[:]), err
	case "stat":
		resolution, err := statQuery.CallStandalone(s, header, &codec.Empty{})
		name := scripttest.FormatName(resolution.File.Ref[:])
		return fmt.Sprintf("ref=%s has-acquisition=%t", name, resolution.Acquisition != nil), err
	case "report":
		report, err := reportQuery.CallStandalone(s, header, &codec.Empty{})
		return fmt.Sprintf("watermark=%d floor=%d", report.Watermark, report.Floor), err
	case "unlink":
		_, err = unlinkCommand.CallStandalone(s, header, new(parsePrecondition(command)))
	case "raise-floor":
		_, err = raiseFloorCommand.CallStandalone(s, header, new(command.GetEpoch("floor")))
	case "acknowledge-acquisition":
		err = Acquisitions.AcknowledgeStandalone(s, path, ref)
	case "acknowledge-release":
		err = Releases.AcknowledgeStandalone(s, path, ref)
	default:
		err = fmt.Errorf("unknown command %q", command.Name)
	}
	return "", err
}

// parseLinkRequest links an empty file unless the command names a content.
func parseLinkRequest(command scripttest.Command) *linkRequest {
	content := command.GetString("content")
	file := core.File{Ref: command.GetID("ref"), Fingerprint: makeFingerprint(content), Size: int64(len(content))}
	file.Attributes.Expires = core.Timestamp(command.GetNumber("expires"))
	return &linkRequest{File: file, Precondition: parsePrecondition(command), Blobs: command.GetLocations("blobs")}
}

func parsePrecondition(command scripttest.Command) core.Precondition {
	precondition := core.Precondition{
		MustExist: command.HasFlag("if-exists"), MustNotExist: command.HasFlag("if-absent"),
		Ref: command.GetID("if-ref"),
	}
	for _, content := range command.GetStrings("if-match") {
		precondition.Match = append(precondition.Match, makeFingerprint(content))
	}
	for _, content := range command.GetStrings("if-none-match") {
		precondition.NoneMatch = append(precondition.NoneMatch, makeFingerprint(content))
	}
	return precondition
}

func makeFingerprint(content string) (fingerprint core.Fingerprint) {
	copy(fingerprint[:], content)
	return fingerprint
}

// describeRows requires that expiryTable agrees with the links.
func describeRows(t *testing.T, reader *fsm.Reader) (lines []string) {
	var expectedExpiries, expiries []fsm.Row
	for row, value := range reader.Scan(fsm.Row{Table: linkTable}) {
		file := decodeLink(reader, row.Key, value)
		ref, content := scripttest.FormatName(file.Ref[:]), scripttest.FormatName(file.Fingerprint[:])
		lines = append(lines, fmt.Sprintf("path %s: ref=%s content=%q", row.Key, ref, content))
		if file.Attributes.Expires != 0 {
			expectedExpiries = append(expectedExpiries, makeExpiryRow(&file))
		}
	}
	for row := range reader.Scan(fsm.Row{Table: expiryTable}) {
		expiries = append(expiries, row)
	}
	require.ElementsMatch(t, expectedExpiries, expiries)
	for row := range reader.Scan(fsm.Row{Table: acquisitionTable}) {
		queued := Acquisitions.Get(reader, row.Key, row.ID)
		ref, blobs := scripttest.FormatName(row.ID[:]), scripttest.FormatLocations(queued.Content.Replicas)
		lines = append(lines, fmt.Sprintf("acquisition of %s: epoch=%d blobs=%v", ref, queued.Epoch, blobs))
	}
	for row := range reader.Scan(fsm.Row{Table: fsm.OutboxTable}) {
		ref := scripttest.FormatName(row.ID[:])
		lines = append(lines, fmt.Sprintf("release of %s: ready=%t", ref, isAcquired(reader, row)))
	}
	return lines
}
