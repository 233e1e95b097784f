package faultinject

import (
	"bytes"
	"context"
	"fmt"
	"reflect"

	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ReplicaRows describes the counters and the rows of a replica at Applied, whichever release has written them.
type ReplicaRows struct {
	Shard   shard.ID
	Applied shard.Position
	Lines   []string
}

// ListReplicaRows describes all replicas of the node.
func (i *Injector) ListReplicaRows(_ struct{}, replicas *[]ReplicaRows) error {
	return i.node.Shards.VisitReplicas(context.Background(), func(reader *fsm.Reader, state *fsm.State) {
		lines := []string{fmt.Sprintf("%+v", state.Counters)}
		for key, value := range reader.ScanAll() {
			lines = append(lines, fmt.Sprintf("%q = %v", key, normalizeValue(value)))
		}
		*replicas = append(*replicas, ReplicaRows{state.Descriptor.ID, state.Applied, lines})
	})
}

// normalizeValue decodes nested MessagePack, and removes the zero fields that a later release appends to a record.
// It returns nil for a zero value.
func normalizeValue(value any) any {
	switch value := value.(type) {
	case []byte:
		if rest, err := msgp.Skip(value); err == nil && len(rest) == 0 && msgp.NextType(value) == msgp.ArrayType {
			if decoded, _, err := msgp.ReadIntfBytes(value); err == nil {
				return normalizeValue(decoded)
			}
		}
		if len(bytes.Trim(value, "\x00")) == 0 {
			return nil
		}
	case []any:
		for index := range value {
			value[index] = normalizeValue(value[index])
		}
		for len(value) > 0 && value[len(value)-1] == nil {
			value = value[:len(value)-1]
		}
		if len(value) == 0 {
			return nil
		}
		return value
	case *msgp.RawExtension: // A hash can be valid MessagePack by chance, and a pointer would be printed as an address.
		return *value
	case map[string]any:
		for key := range value {
			value[key] = normalizeValue(value[key])
		}
		if len(value) == 0 {
			return nil
		}
	}
	if value == nil || reflect.ValueOf(value).IsZero() {
		return nil
	}
	return value
}
