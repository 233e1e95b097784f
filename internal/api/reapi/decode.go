package reapi

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	// elementCost is the memory of a nested message or of an element of a list, which 2 bytes can encode.
	elementCost = 160
	// maxElementCount exceeds what a valid message of maxMessageSize has.
	maxElementCount = 1 << 18
	maxNestingDepth = 16
)

// decodeMessage grows memory by what message will occupy, and then decodes it. memory may be nil for a type without lists.
func decodeMessage(ctx context.Context, data []byte, message proto.Message, memory *admission.Reservation) error {
	descriptor := message.ProtoReflect().Descriptor()
	if memory != nil {
		count := countElements(data, descriptor, maxNestingDepth)
		if count > maxElementCount {
			return fmt.Errorf("%w: the %s has %d elements; the limit is %d", core.ErrInvalid, descriptor.Name(), count, maxElementCount)
		}
		if err := memory.GrowDecoded(ctx, int64(len(data)+count*elementCost), int64(len(data))); err != nil {
			return err
		}
	}
	if err := (proto.UnmarshalOptions{RecursionLimit: maxNestingDepth}).Unmarshal(data, message); err != nil {
		return fmt.Errorf("%w: decode %s: %.200s", core.ErrInvalid, descriptor.Name(), err.Error())
	}
	return nil
}

// countElements returns the number of nested messages and elements of lists in data, up to its first defect.
func countElements(data []byte, descriptor protoreflect.MessageDescriptor, depth int) (count int) {
	fields := descriptor.Fields()
	_ = visitFields(data, func(number protowire.Number, value []byte) error { // proto.Unmarshal reports a defect.
		switch field := fields.ByNumber(number); {
		case field == nil:
		case field.Message() != nil && depth > 0:
			count += 1 + countElements(value, field.Message(), depth-1)
		case field.IsPacked():
			count += len(value)
		case field.IsList():
			count++
		}
		return nil
	})
	return count
}

// visitFields calls visit for each field of an encoded message. value is nil unless the field has a length.
func visitFields(data []byte, visit func(number protowire.Number, value []byte) error) error {
	for len(data) > 0 {
		number, kind, tagSize := protowire.ConsumeTag(data)
		var value []byte
		valueSize := tagSize
		if tagSize > 0 && kind == protowire.BytesType {
			value, valueSize = protowire.ConsumeBytes(data[tagSize:])
		} else if tagSize > 0 {
			valueSize = protowire.ConsumeFieldValue(number, kind, data[tagSize:])
		}
		if valueSize < 0 {
			return fmt.Errorf("%w: %s", core.ErrInvalid, protowire.ParseError(valueSize).Error())
		}
		if err := visit(number, value); err != nil {
			return err
		}
		data = data[tagSize+valueSize:]
	}
	return nil
}
