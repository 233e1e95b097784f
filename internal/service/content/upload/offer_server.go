package upload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// takenDuration exceeds the time until a follower has applied a Commit. It learns of that from the entry of the Acquire.
const takenDuration = 10 * time.Second

// takenSet holds the contents whose offers a host has accepted, for one to two takenDuration.
type takenSet struct {
	mu                sync.Mutex
	current, previous map[core.Fingerprint]struct{}
	rotatedAt         time.Time
}

// addContent returns false if the set has fingerprint already.
func (t *takenSet) addContent(fingerprint core.Fingerprint) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if age := time.Since(t.rotatedAt); age >= takenDuration {
		if t.previous = t.current; age >= 2*takenDuration {
			t.previous = nil
		}
		t.current, t.rotatedAt = map[core.Fingerprint]struct{}{}, time.Now()
	}
	_, isCurrent := t.current[fingerprint]
	_, isPrevious := t.previous[fingerprint]
	if isCurrent || isPrevious {
		return false
	}
	t.current[fingerprint] = struct{}{}
	return true
}

// serveOffer verifies this node's replica of content that its index replica lists, and otherwise seals one.
func (o *Offerer) serveOffer(ctx context.Context, request *putRequest) (*offerResponse, error) {
	r := o.uploader.receiver
	if err := r.checkName(request.ExpectedHost); err != nil {
		return nil, err
	}
	if len(request.Blobs) != 1 {
		return nil, fmt.Errorf("%w: an offer has %d blobs, expected 1", core.ErrInvalid, len(request.Blobs))
	}
	r.Pacers.Congestion.RecordRequest()
	fingerprint, response := request.Blobs[0].Fingerprint, &offerResponse{Put: putResponse{BootID: r.BootID}}
	switch listing, err := o.LookUpLocally(ctx, fingerprint); {
	case err == nil:
		response.Listing = listing
		for _, replica := range listing.Content.Replicas {
			if replica.Node == r.Self && o.prober.VerifyLocalBlob(ctx, blob.Key{Fingerprint: fingerprint, ID: replica.Blob}) {
				response.VerifiedBlob = replica.Blob
				break
			}
		}
	case !errors.Is(err, core.ErrContentMissing):
	case !o.taken.addContent(fingerprint):
		response.IsTaken = true
	default:
		stored, err := r.storeBlobs(request.Blobs)
		if err != nil {
			return nil, err
		}
		response.Put = *stored
	}
	return response, nil
}
