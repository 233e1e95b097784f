package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

const homeSiteFeature = "a home site"

func (h *Handler) setHomeSite(r *http.Request) (any, error) {
	prefix, err := parsePolicyPrefix(r)
	if err := cmp.Or(err, checkParameters(r, "prefix", "site"), h.getVersion().Require(core.Version5, homeSiteFeature)); err != nil {
		return nil, err
	}
	if err := h.config.Mirror.Refresh(r.Context()); err != nil {
		return nil, err
	}
	site := r.URL.Query().Get("site")
	members, _ := h.config.Mirror.ListMembers()
	isInSite := func(member core.Member) bool { return member.Role != core.Removed && member.SiteLabel == site }
	if site == "" || !slices.ContainsFunc(members, isInSite) {
		return nil, fmt.Errorf("%w: no node has the site %.80q; see `dedupvol node ls`", core.ErrInvalid, site)
	}
	return nil, h.updatePolicy(r.Context(), control.HomeSitePart, core.Policy{Prefix: prefix, HomeSite: site})
}

func (h *Handler) removeHomeSite(r *http.Request) (any, error) {
	if err := h.getVersion().Require(core.Version5, homeSiteFeature); err != nil {
		return nil, err
	}
	return h.removeParts(control.HomeSitePart)(r)
}

func (h *Handler) listHomeSites(r *http.Request) (any, error) {
	policies, err := h.listPolicies(r.Context(), (*core.Policy).HasHomeSite)
	list := schema.HomeSiteList{Homes: make([]schema.HomeSite, len(policies))}
	for index, policy := range policies {
		list.Homes[index] = schema.HomeSite{Prefix: string(policy.Prefix), Site: policy.HomeSite}
	}
	return list, err
}
