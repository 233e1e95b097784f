package coding

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
)

// A rebuild of one fragment has each other site add up its sources, and so receives one cell from there for each stripe. The
// result must match the checksum that the encoder recorded. After any failure, the job reads the cells themselves. See
// journal/site-locality.md.

var sumMethod = rpc.NewStreamMethod[codec.Empty]("content.SumCells").RequireVersion(core.Version5)

// groupSourcesBySite returns nil unless partial sums would save bytes between the sites.
func (c *Coder) groupSourcesBySite(r *rebuild) (groups [][]int) {
	if len(r.required) != 1 {
		return nil
	}
	isRequired := func(source int) bool { return source == r.required[0] }
	sources := r.fragments.SortByHealth(slices.DeleteFunc(slices.Clone(r.sources), isRequired))[:r.fragments.Layout.DataCount]
	if slices.ContainsFunc(sources, r.fragments.IsAvoided) {
		return nil
	}
	getNode := func(source int) core.NodeID { return r.fragments.Locations[source].Node }
	savesBytes := false
	for _, source := range sources {
		site := c.Endpoint.GetSite(getNode(source))
		index := slices.IndexFunc(groups, func(group []int) bool { return c.Endpoint.GetSite(getNode(group[0])) == site })
		if index < 0 {
			groups = append(groups, []int{source})
			continue
		}
		groups[index] = append(groups[index], source)
		savesBytes = savesBytes || c.Endpoint.IsInOtherSite(getNode(source))
	}
	if !savesBytes {
		return nil
	}
	return groups
}

// sumStripe returns the one required cell of stripe.
func (c *Coder) sumStripe(ctx context.Context, r *rebuild, stripe int64) (*buffer.Buffer, error) {
	code, err := r.fragments.GetCode()
	if err != nil {
		return nil, err
	}
	schedule, err := r.scheduleReads(ctx, stripe, code.DataCount)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, schedule.Duration+2*r.getHedgeDelay())
	defer cancel()
	sums := make([]*buffer.Buffer, len(r.siteGroups))
	calls, ctx := errgroup.WithContext(ctx)
	for index, group := range r.siteGroups {
		request := &sumRequest{
			Content: r.content, Stripe: stripe, Target: r.required[0], Sources: slices.Concat(r.siteGroups...), Summed: group,
			IsBackground: r.fragments.IsBackground,
		}
		calls.Go(func() (err error) {
			for range group {
				schedule.WaitForStart(ctx)
			}
			if node := r.fragments.Locations[group[0]].Node; c.Endpoint.IsInOtherSite(node) {
				sums[index], err = c.requestSum(ctx, node, request, code.GetCellSize(stripe))
			} else {
				sums[index], err = computeSum(ctx, r.fragments, request)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	defer buffer.ReleaseAll(sums[1:])
	return sums[0], code.AddSums(stripe, r.required[0], buffer.ListData(sums))
}

func (c *Coder) requestSum(ctx context.Context, node core.NodeID, request *sumRequest, cellSize int) (*buffer.Buffer, error) {
	sum := buffer.New(cellSize)
	return sum, c.sumStreams.SendRequest(ctx, node, request, func(stream *rpc.Stream) error {
		received, err := stream.ReceiveData(sum.Data)
		if err == nil && len(received) != cellSize {
			return fmt.Errorf("the partial sum of node %s has %d bytes, expected %d", node, len(received), cellSize)
		}
		copy(sum.Data, received) // normally in place
		return err
	})
}

func (c *Coder) serveSum(ctx context.Context, request *sumRequest, stream blobrpc.ServerStream) error {
	fragments := c.fragments.NewSet(request.Content, request.Content.Encoding)
	fragments.IsBackground, fragments.IsSequential = request.IsBackground, true
	ctx, cancel := context.WithTimeout(ctx, blobrpc.ProgressTimeout)
	defer cancel()
	sum, err := computeSum(ctx, fragments, request)
	if err != nil {
		return err
	}
	defer sum.Release()
	return stream.SendData(sum.Data)
}

// computeSum reads the cells of request.Summed, which their hosts verify.
func computeSum(ctx context.Context, fragments *fragment.Set, request *sumRequest) (*buffer.Buffer, error) {
	code, err := fragments.GetCode()
	if err != nil {
		return nil, err
	}
	cells, err := fragment.Operation[*buffer.Buffer]{
		RequiredCount: len(request.Summed), Candidates: request.Summed, HedgeDelay: time.Minute, // No other cell would do.
		Attempt: func(ctx context.Context, source int) (*buffer.Buffer, error) {
			return fragments.ReadCell(ctx, request.Stripe, source)
		},
		Discard: (*buffer.Buffer).Release,
	}.RunOnFragments(ctx, fragments)
	if err != nil {
		return nil, err
	}
	defer buffer.ReleaseAll(cells)
	sum := buffer.New(code.GetCellSize(request.Stripe))
	sum.Data, err = code.SumCells(request.Stripe, buffer.ListData(cells), request.Sources, request.Target, sum.Data)
	return sum, err
}
