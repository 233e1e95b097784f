package access_test

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// recordingVolume accepts each Put and Link. Any other call panics, because a refusal must precede it.
type recordingVolume struct {
	access.Volume
	put volume.PutRequest
}

func (v *recordingVolume) Put(_ context.Context, request volume.PutRequest) (volume.SaveResult, error) {
	v.put = request
	return volume.SaveResult{Deduplicated: true}, nil
}

func (*recordingVolume) Link(context.Context, volume.LinkRequest) (volume.SaveResult, error) {
	return volume.SaveResult{}, nil
}

func (*recordingVolume) DeleteAll(_ context.Context, requests []volume.DeleteRequest) []error {
	return make([]error, len(requests))
}

func openSession(t *testing.T, files access.Volume, grants auth.Grant, prefixes ...core.Path) *access.Session {
	token := auth.NewToken("job", grants)
	token.Prefixes = prefixes
	session, err := access.NewGate(files, nil).Admit(t.Context(), &token)
	require.NoError(t, err)
	return session
}

func getError[T any](_ T, err error) error { return err }

func TestSessionRefusesEveryOperationOutsideItsPaths(t *testing.T) {
	ctx, session := t.Context(), openSession(t, nodetest.Start(t, 3).Nodes[0].Volume, auth.AllGrants&^auth.Admin, "own/")
	own, err := session.Put(ctx, volume.PutRequest{Target: volume.Target{Path: "own/a"}, Body: strings.NewReader("a"), Size: 1})
	require.NoError(t, err)
	for _, path := range []core.Path{"other/a", core.RegistryPrefix + "own:tags/a"} {
		target, file := volume.Target{Path: path}, core.File{Path: path, Fingerprint: own.File.Fingerprint, Size: 1}
		ownTarget := volume.Target{Path: "own/b"}
		choose := func(chosen volume.Target) func(core.File) (volume.Target, error) {
			return func(core.File) (volume.Target, error) { return chosen, nil }
		}
		_, _, getErr := session.Get(ctx, path, nil)
		_, _, md5Err := session.ResolveMD5(ctx, file)
		_, _, trashErr := session.ListTrash(ctx, path, namespace.TrashCursor{})
		for name, err := range map[string]error{
			"Stat":                 getError(session.Stat(ctx, path)),
			"StatAll":              session.StatAll(ctx, []core.Path{"own/a", path})[1].Err,
			"KeepAll":              session.KeepAll(ctx, []core.Path{"own/a", path})[1].Err,
			"Get":                  getErr,
			"List":                 getError(session.List(ctx, core.ListRequest{Prefix: path})),
			"HasPaths":             getError(session.HasPaths(ctx, path, "")),
			"ResolveMD5":           md5Err,
			"RecordRead":           session.RecordRead(ctx, file),
			"CheckContent":         session.CheckContent(ctx, file.Fingerprint),
			"VerifyContent":        session.VerifyContent(ctx, file.Fingerprint),
			"CheckQuota":           session.CheckQuota(ctx, path, 1),
			"CheckPrecondition":    session.CheckPrecondition(ctx, path, core.Precondition{}),
			"Put":                  getError(session.Put(ctx, volume.PutRequest{Target: target, Body: io.MultiReader()})),
			"PutAll":               session.PutAll(ctx, []volume.BufferedPut{{Target: target}})[0].Err,
			"Link to":              getError(session.Link(ctx, volume.NewRelink(target, own.File))),
			"Link from":            getError(session.Link(ctx, volume.NewRelink(ownTarget, file))),
			"LinkAll":              session.LinkAll(ctx, []volume.LinkRequest{volume.NewRelink(ownTarget, file)})[0].Err,
			"Copy to":              getError(session.Copy(ctx, "own/a", choose(target))),
			"Copy from":            getError(session.Copy(ctx, path, choose(ownTarget))),
			"CopyAll to":           session.CopyAll(ctx, []volume.CopyRequest{{Source: "own/a", ChooseTarget: choose(target)}})[0].Err,
			"CopyAll from":         session.CopyAll(ctx, []volume.CopyRequest{{Source: path, ChooseTarget: choose(ownTarget)}})[0].Err,
			"Concatenate to":       getError(session.Concatenate(ctx, target, []core.File{own.File})),
			"Concatenate from":     getError(session.Concatenate(ctx, ownTarget, []core.File{own.File, file})),
			"GetIdempotentResult":  getError(session.GetIdempotentResult(ctx, target, core.ErrNoSpace)),
			"GetIdempotentResults": session.GetIdempotentResults(ctx, []volume.Refusal{{Target: target, Err: io.EOF}})[0].Err,
			"Delete":               session.Delete(ctx, volume.DeleteRequest{Path: path}),
			"DeleteAll":            session.DeleteAll(ctx, []volume.DeleteRequest{{Path: path}})[0],
			"ListTrash":            trashErr,
			"StatTrashed":          getError(session.StatTrashed(ctx, path, core.RefID{})),
			"PurgeTrashed":         session.PurgeTrashed(ctx, path, core.RefID{}),
		} {
			require.ErrorIs(t, err, core.ErrForbidden, "%s of %q", name, path)
		}
	}
}

func TestSessionWithoutLinkReadsTheBodyAndHidesDeduplication(t *testing.T) {
	files := &recordingVolume{}
	request := volume.PutRequest{Target: volume.Target{Path: "a"}, MaySkipBody: true, PrefixHash: core.Fingerprint{1}}
	for grants, mayLink := range map[auth.Grant]bool{auth.Write: false, auth.Write | auth.Link: true} {
		session := openSession(t, files, grants)
		result, err := session.Put(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, [3]bool{mayLink, mayLink, mayLink},
			[3]bool{result.Deduplicated, files.put.MaySkipBody, !files.put.PrefixHash.IsZero()})
		_, err = session.Link(t.Context(), volume.LinkRequest{Target: request.Target, Fingerprint: core.Fingerprint{1}})
		require.Equal(t, mayLink, err == nil, err)
	}
}

func TestOpenStateConfinesHiddenPaths(t *testing.T) {
	session := openSession(t, &recordingVolume{}, auth.Read, "team/")
	scope := access.StateScope{Prefix: core.RegistryPrefix, Owner: "other/", Grants: auth.Read}
	require.ErrorIs(t, session.OpenState(scope), core.ErrForbidden)
	scope.Owner = "team/app/"
	require.NoError(t, session.OpenState(scope))

	var requests []volume.DeleteRequest
	for _, path := range []core.Path{"other:tags/a", "team/app:tags/a", "team/app/nested:tags/a", ":intents/a"} {
		requests = append(requests, volume.DeleteRequest{Path: core.RegistryPrefix + path})
	}
	errs := session.DeleteAll(t.Context(), append(requests, volume.DeleteRequest{Path: namespace.PartPrefix + "team/app/"}))
	require.Equal(t, []bool{false, true, false, true, false}, batching.Map(errs, func(err error) bool { return err == nil }))
}

func TestRefusedWriteStaysRefused(t *testing.T) {
	session := openSession(t, &recordingVolume{}, auth.Write)
	write := session.PrepareWrite(&access.WriteRequest{
		Kind: wire.Link, Target: volume.Target{Path: "a"}, SHA256: core.Fingerprint{1}.String(),
	})
	write.Err = nil
	session.ApplyWrite(t.Context(), &write, nil)
	require.ErrorIs(t, write.Err, core.ErrForbidden)
}
