package reapi

import (
	"context"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/bazelbuild/remote-apis/build/bazel/semver"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// getCapabilities refuses a token that cannot use the instance, so that a client reports that once, at its start.
func (c *call) getCapabilities(_ context.Context, request *remote.GetCapabilitiesRequest) (*remote.ServerCapabilities, error) {
	opened, err := parseInstance(request.GetInstanceName())
	if err != nil {
		return nil, err
	}
	if c.path = core.Path(opened); !c.session.HasGrant(auth.Write, c.path+blobDirectory) {
		if err := c.session.Authorize(auth.Read, c.path+blobDirectory); err != nil {
			return nil, err
		}
	}
	compressors := []remote.Compressor_Value{remote.Compressor_ZSTD}
	return &remote.ServerCapabilities{
		LowApiVersion: &semver.SemVer{Major: 2}, HighApiVersion: &semver.SemVer{Major: 2, Minor: 3},
		CacheCapabilities: &remote.CacheCapabilities{
			DigestFunctions: []remote.DigestFunction_Value{remote.DigestFunction_SHA256},
			ActionCacheUpdateCapabilities: &remote.ActionCacheUpdateCapabilities{
				UpdateEnabled: c.session.HasGrant(auth.Write, c.path+resultDirectory),
			},
			MaxBatchTotalSizeBytes: maxBatchSize, MaxCasBlobSizeBytes: core.MaxFileSize,
			SymlinkAbsolutePathStrategy: remote.SymlinkAbsolutePathStrategy_ALLOWED,
			SupportedCompressors:        compressors, SupportedBatchUpdateCompressors: compressors,
		},
	}, nil
}
