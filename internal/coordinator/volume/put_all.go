package volume

import (
	"bytes"
	"context"

	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

// maxConcurrentPuts bounds the large bodies of one PutAll that stream at once.
const maxConcurrentPuts = 4

// PutAll saves bodies that are in memory. The small ones share all their steps.
func (v *Volume) PutAll(ctx context.Context, requests []BufferedPut) []SaveOutcome {
	outcomes := make([]SaveOutcome, len(requests))
	var saves []*save
	var smallPositions, largePositions []int
	for position := range requests {
		request := &requests[position]
		if !v.config.Content.IsSmall(int64(len(request.Data))) {
			largePositions = append(largePositions, position)
		} else if s, err := v.newBufferedSave(request); err != nil {
			outcomes[position].Err = err
		} else {
			saves, smallPositions = append(saves, s), append(smallPositions, position)
		}
	}
	v.runStagedSaves(ctx, saves...)
	for itemIndex, s := range saves {
		outcomes[smallPositions[itemIndex]] = s.getOutcome()
	}
	batching.ProcessAll(largePositions, maxConcurrentPuts, func(position int) {
		request, outcome := &requests[position], &outcomes[position]
		outcome.SaveResult, outcome.Err = v.Put(ctx, PutRequest{
			Target: request.Target, Fingerprint: request.Fingerprint,
			Body: bytes.NewReader(request.Data), Size: int64(len(request.Data)),
		})
	})
	return outcomes
}

func (v *Volume) newBufferedSave(request *BufferedPut) (*save, error) {
	if err := v.validateTarget(&request.Target); err != nil {
		return nil, err
	}
	upload := v.config.Content.StageBytes(request.Data)
	if err := checkDeclaredHash(request.Fingerprint, upload); err != nil {
		return nil, err
	}
	request.omitsMD5 = true
	return v.newStagedSave(&request.Target, upload, false), nil
}
