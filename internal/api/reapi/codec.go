package reapi

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// messageBuffers has a size for each power of two. The default pool of grpc-go clears 1 MiB for each message above 32 KiB.
var messageBuffers = mem.NewTieredBufferPool(2<<10, 4<<10, 8<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 512<<10, 1<<20)

// codec encodes a proto.Message, and leaves a received message encoded, in a *mem.Buffer.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	message := value.(proto.Message)
	buffer := messageBuffers.Get(proto.Size(message))
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], message)
	*buffer = encoded
	return mem.BufferSlice{mem.NewBuffer(buffer, messageBuffers)}, err
}

func (codec) Unmarshal(data mem.BufferSlice, destination any) error {
	*destination.(*mem.Buffer) = data.MaterializeToBuffer(messageBuffers)
	return nil
}
