package tree

import (
	"encoding/binary"
	"math"
	"time"
)

// TimeSize is the size of one modification time. That of a Member is at the offset TimeSize * Index.
const TimeSize = 8

// AppendTime extends the file of a tree's modification times, which has one for each entry, in their order. Only the root
// names that file, so trees that differ in their times share all other nodes.
//
// A time is a big-endian count of nanoseconds since 1970. One outside the years 1678 to 2262 becomes the nearest limit.
func AppendTime(times []byte, modified time.Time) []byte {
	nanoseconds := modified.UnixNano()
	switch {
	case modified.Before(time.Unix(0, math.MinInt64)):
		nanoseconds = math.MinInt64
	case modified.After(time.Unix(0, math.MaxInt64)):
		nanoseconds = math.MaxInt64
	}
	return binary.BigEndian.AppendUint64(times, uint64(nanoseconds))
}

// DecodeTime is the inverse of AppendTime. Any bytes are valid.
func DecodeTime(data [TimeSize]byte) time.Time {
	return time.Unix(0, int64(binary.BigEndian.Uint64(data[:]))).UTC()
}

// DecodeTimes decodes a whole file of times, whose length must be a multiple of TimeSize.
func DecodeTimes(data []byte) []time.Time {
	times := make([]time.Time, len(data)/TimeSize)
	for index := range times {
		times[index] = DecodeTime([TimeSize]byte(data[index*TimeSize:]))
	}
	return times
}

// EncodeTimes is the inverse of DecodeTimes.
func EncodeTimes(times []time.Time) []byte {
	data := make([]byte, 0, len(times)*TimeSize)
	for _, modified := range times {
		data = AppendTime(data, modified)
	}
	return data
}
