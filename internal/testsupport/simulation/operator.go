package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/admin"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

// The operator knows which disks are gone, and otherwise only what the product prints. A cluster that
// needs a command which its status does not name therefore fails to converge.

// commandTimeout bounds the operator's commands that wait for other nodes.
const commandTimeout = 30 * time.Second

var (
	commandPattern = regexp.MustCompile("`dedupvol (fsck|node remove|recover [a-z-]+)([^`]*)`")
	pathPattern    = regexp.MustCompile(`path "([^"]+)"`)
)

func (s *simulation) runCommand(command nodeFunction) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	return choose(s.instances...).callNodeWithTimeout(ctx, commandTimeout, command)
}

// fetchStatus returns what `dedupvol status` prints.
func (s *simulation) fetchStatus() (schema.Status, error) {
	var status schema.Status
	err := s.runCommand(func(ctx context.Context, n *node.Node) error {
		handler := admin.NewHandler(admin.Config{
			Operations: n, Control: n.Control, Mirror: n.Mirror, Router: n.Router, Fsck: n.Fsck, Logger: s.logger,
		})
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/status", nil)
		request.SetBasicAuth(s.rootToken.ID, s.rootToken.Secret)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		if response.Code != http.StatusOK {
			return fmt.Errorf("status code %d: %s", response.Code, response.Body)
		}
		return json.Unmarshal(response.Body.Bytes(), &status)
	})
	return status, err
}

// followStatus runs the commands that the status names, each once.
func (s *simulation) followStatus() {
	status, _ := s.fetchStatus()
	for _, problem := range status.Problems {
		for _, match := range commandPattern.FindAllStringSubmatch(problem.Action, -1) {
			err := s.followAdvice(match[1], s.selectLostNodes(strings.Fields(match[2])))
			s.logger.Info("operator read the status", "problem", problem.Code, "command", match[0], "error", err)
		}
	}
}

// correctJoinAddresses restarts each node that has no cluster yet, and no peer at any address of its --join. The
// node's log advises that.
func (s *simulation) correctJoinAddresses() {
	for _, i := range s.instances {
		isListed := func(peer *instance) bool {
			return peer != i && slices.Contains(i.process.joinAddresses, peer.address)
		}
		if n := i.getNode(); n != nil && n.Endpoint.Cluster() == 0 && !slices.ContainsFunc(s.instances, isListed) {
			restartGracefully(i)
		}
	}
}

// selectLostNodes returns the node IDs among arguments whose disks are permanently lost.
func (s *simulation) selectLostNodes(arguments []string) (lost []core.NodeID) {
	for _, argument := range arguments {
		if id, err := core.ParseNodeID(argument); err == nil && s.findInstance(id) == nil {
			lost = append(lost, id)
		}
	}
	return lost
}

func (s *simulation) followAdvice(command string, lost []core.NodeID) (err error) {
	switch {
	case command == "fsck" && s.mayHaveLostData:
		err = s.runCommand(deleteLostFiles)
	case command == "node remove" && len(lost) > 0 && (s.hasOperatorFaults || s.mayHaveLostData):
		err = s.removeNode(lost[0])
	case command == "recover declare-lost" && len(lost) > 0:
		err = s.declareLost(lost)
	case command == "recover confirm-only-voter" && s.mayHaveLostData:
		err = s.confirmOnlyVoter()
	case command == "recover resume":
		err = s.resumeReclamation()
	default:
		return errors.New("the condition for the command does not hold")
	}
	if err == nil {
		recordMark("operator ran " + command)
	}
	return err
}

// declareLost repeats a command whose error names a further lost node.
func (s *simulation) declareLost(lost []core.NodeID) error {
	err := s.runCommand(func(ctx context.Context, n *node.Node) error {
		forcedCount, err := n.ForceRecovery(ctx, lost)
		if forcedCount > 0 && !s.mayHaveLostData {
			s.reportViolation("%d shards lost their quorum with the disks of one host: nodes %v", forcedCount, lost)
		}
		if s.mayHaveLostData && err != nil && strings.Contains(err.Error(), "--abandon-lost-ranges") {
			recordMark("operator abandoned a range")
			s.hasAbandonedRanges = true
			_, _, err = n.AbandonLostRanges(ctx, lost)
		}
		return err
	})
	if errors.Is(err, core.ErrPrecondition) {
		for _, id := range s.selectLostNodes(strings.Fields(err.Error())) {
			if !slices.Contains(lost, id) {
				return s.declareLost(append(lost, id))
			}
		}
	}
	return err
}

// confirmOnlyVoter confirms the survivor of a forced recovery that restarted before it had other voters.
func (s *simulation) confirmOnlyVoter() (err error) {
	for _, i := range s.instances {
		err = i.callNode(func(_ context.Context, n *node.Node) error { return n.ConfirmOnlyVoter() })
		if err == nil {
			break
		}
	}
	return err
}

// resumeReclamation completes a forced recovery if the command's error asks for that.
func (s *simulation) resumeReclamation() error {
	s.loseChildList()
	s.loseIndexRows()
	err := s.runCommand(func(ctx context.Context, n *node.Node) error { return n.ResumeReclamation(ctx) })
	if errors.Is(err, core.ErrPrecondition) {
		if match := commandPattern.FindStringSubmatch(err.Error()); match != nil {
			return errors.Join(err, s.followAdvice(match[1], s.selectLostNodes(strings.Fields(match[2]))))
		}
	}
	return err
}

// deleteLostFiles deletes the paths that fsck reports as lost.
func deleteLostFiles(ctx context.Context, n *node.Node) error {
	report, err := n.Fsck.Run(ctx, false)
	if err != nil {
		return err
	}
	lost, dangling := report.Problems[string(fsck.LostEntries)], report.Problems[string(fsck.DanglingLinks)]
	for _, example := range slices.Concat(lost.Examples, dangling.Examples) {
		if match := pathPattern.FindStringSubmatch(example); match != nil {
			err = errors.Join(err, n.Volume.Delete(ctx, volume.DeleteRequest{Path: core.Path(match[1])}))
			err = errors.Join(err, purgeTrash(ctx, n, core.Path(match[1])))
		}
	}
	return err
}

// reserveSpareHost reports whether the cluster can do with one host less, and if so counts on that.
func (s *simulation) reserveSpareHost() bool {
	s.spareHostCount--
	return s.spareHostCount >= 0
}

// drainNode leaves the removal, and the repetition of a call that fails, to the end of the round.
func drainNode(i *instance) {
	if i.isMember() && i.reserveSpareHost() {
		i.drainedNodes = append(i.drainedNodes, i.disk.node)
		_ = i.callNode(func(ctx context.Context, n *node.Node) error { return n.DrainMember(ctx, n.ID()) })
	}
}

func (s *simulation) drainAndRemoveNode(id core.NodeID) error {
	// The removal fails unless this or an earlier call succeeded.
	_ = s.callAnyNode(func(ctx context.Context, n *node.Node) error { return n.DrainMember(ctx, id) })
	return s.removeNode(id)
}

// removeNode discards the node's disk as soon as the cluster allows it, or else lets the node exit.
func (s *simulation) removeNode(id core.NodeID) error {
	s.removalRequests[id] = true
	err := s.runCommand(func(ctx context.Context, n *node.Node) error { return n.RemoveMember(ctx, id) })
	if err != nil || slices.Contains(s.removedNodes, id) {
		return err
	}
	s.logger.Info("node removed", "node", id)
	recordMark("node removed")
	s.removedNodes = append(s.removedNodes, id)
	if i := s.findInstance(id); i != nil && drawBool(0.7) {
		i.discardRemoved()
	}
	return nil
}

// discardRemoved also destroys an unmounted disk, which belongs to a node that was not removed.
func (i *instance) discardRemoved() {
	if i.unmountedDisk != nil {
		i.lastLossAt = time.Now()
	}
	i.discard()
}

// handleRefusedStart does what the error of node.Open advises, if the operator has given it a cause.
func (i *instance) handleRefusedStart(err error) {
	i.logger.Info("start refused", "at", i.name, "error", err)
	isSuperseded := errors.Is(err, node.ErrSuperseded) && i.disk.mayBeDisabled
	switch {
	case i.removalRequests[i.disk.node]:
		recordMark("removed node refused to start")
		i.discardRemoved()
	case isSuperseded && i.twin != nil:
		recordMark("twin refused to start")
		i.twin.disk.isCloned = false // The survivor has no cause to exit.
		i.discard()
	case isSuperseded && i.disk.isCloned, i.disk.hasDamagedMetadata:
		recordMark("refused directory emptied")
		i.eraseDisk()
		i.startProcess()
	default:
		i.reportViolation("a node refused to start without cause: %s: %v", i.name, err)
	}
}
