package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/common/model"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

// immutableRefreshTimeout keeps the recursive commands, which ask for the immutable prefixes, independent of control.
const immutableRefreshTimeout = time.Second

// listPolicies returns the current policies that hasPart accepts.
func (h *Handler) listPolicies(ctx context.Context, hasPart func(*core.Policy) bool) (core.Policies, error) {
	if err := h.config.Mirror.Refresh(ctx); err != nil {
		return nil, err
	}
	return h.config.Mirror.ListPolicies().Select(hasPart), nil
}

// removeParts returns the route that removes parts from the policy of a prefix.
func (h *Handler) removeParts(parts control.PolicyParts) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		prefix, err := parsePolicyPrefix(r)
		if err != nil {
			return nil, err
		}
		return nil, h.updatePolicy(r.Context(), parts, core.Policy{Prefix: prefix})
	}
}

// updatePolicy returns once a change of protection governs every path under the prefix.
func (h *Handler) updatePolicy(ctx context.Context, parts control.PolicyParts, values core.Policy) error {
	updateErr := h.config.Control.UpdatePolicy(ctx, parts, values)
	// A repeated removal finds no policy, but its first attempt may not have reached all shards.
	if parts&control.ProtectionParts == 0 || updateErr != nil && !errors.Is(updateErr, core.ErrNotFound) {
		return updateErr
	}
	err := h.config.Mirror.Refresh(ctx)
	if err == nil {
		err = h.namespace.InstallProtections(ctx, h.config.Mirror.GetVersionedPolicies, values.Prefix)
	}
	if err != nil {
		return fmt.Errorf("%w: the change is recorded, but may not govern all paths under %q yet (%s)",
			core.ErrOutcomeUnknown, values.Prefix, err.Error())
	}
	return updateErr
}

func (h *Handler) setQuota(r *http.Request) (any, error) {
	prefix, err := parsePolicyPrefix(r)
	if err != nil {
		return nil, err
	}
	text := r.URL.Query().Get("quota_bytes")
	byteCount, err := strconv.ParseInt(text, 10, 64)
	if err != nil || byteCount < 1 {
		return nil, fmt.Errorf("%w: quota_bytes %.40q is not a positive 64-bit integer", core.ErrInvalid, text)
	}
	return nil, h.updatePolicy(r.Context(), control.QuotaPart, core.Policy{Prefix: prefix, QuotaBytes: byteCount})
}

func (h *Handler) listQuotas(r *http.Request) (any, error) {
	policies, err := h.listPolicies(r.Context(), (*core.Policy).HasQuota)
	if err != nil {
		return nil, err
	}
	quotas, err := h.measurePolicies(r.Context(), policies)
	return schema.QuotaList{Quotas: quotas}, err
}

// setProtection changes only the parts that the request names. An empty trash_age, or "0", removes the trash.
func (h *Handler) setProtection(r *http.Request) (any, error) {
	query := r.URL.Query()
	prefix, prefixErr := parsePolicyPrefix(r)
	isImmutable, flagErr := parseFlag(r, "immutable")
	values := core.Policy{Prefix: prefix, IsImmutable: isImmutable}
	var ageErr error
	if text := query.Get("trash_age"); text != "" && text != "0" {
		values.TrashAge, ageErr = parseDuration("trash_age", text)
	}
	if err := cmp.Or(prefixErr, flagErr, ageErr, checkParameters(r, "prefix", "immutable", "trash_age")); err != nil {
		return nil, err
	}
	var parts control.PolicyParts
	if query.Has("immutable") {
		parts |= control.ImmutabilityPart
	}
	if query.Has("trash_age") {
		parts |= control.TrashPart
	}
	if parts == 0 {
		return nil, fmt.Errorf("%w: the parameters immutable and trash_age are both missing", core.ErrInvalid)
	}
	return nil, h.updatePolicy(r.Context(), parts, values)
}

func (h *Handler) listProtections(r *http.Request) (any, error) {
	policies, err := h.listPolicies(r.Context(), (*core.Policy).HasProtection)
	list := schema.ProtectionList{Protections: make([]schema.Protection, len(policies))}
	for index, policy := range policies {
		list.Protections[index] = schema.Protection{Prefix: string(policy.Prefix), Immutable: policy.IsImmutable}
		if policy.TrashAge > 0 {
			list.Protections[index].TrashAge = model.Duration(policy.TrashAge).String()
		}
	}
	return list, err
}

// listImmutablePrefixes reveals nothing outside the parameter prefix. Without control it uses the node's copy.
func (h *Handler) listImmutablePrefixes(r *http.Request) (any, error) {
	prefix, err := authorizeListing(r)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), immutableRefreshTimeout)
	defer cancel()
	_ = h.config.Mirror.Refresh(ctx)
	policies, list := h.config.Mirror.ListPolicies(), schema.ImmutablePrefixList{Prefixes: []string{}}
	if policies.FindProtection(prefix).ImmutablePolicy != nil {
		return schema.ImmutablePrefixList{Prefixes: []string{string(prefix)}}, nil
	}
	for _, policy := range policies {
		if policy.IsImmutable && policy.Prefix.HasPrefix(prefix) {
			list.Prefixes = append(list.Prefixes, string(policy.Prefix))
		}
	}
	return list, nil
}
