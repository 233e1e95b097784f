package client

import "sync"

// minReadaheadLength is the length from which a read repays the allocation of the buffers.
const minReadaheadLength = 64 << 20

// readahead performs the next read in the background while its caller consumes the previous one.
type readahead struct {
	read func([]byte) (int, error)
	// next belongs to the goroutine in background.
	current, next chunk
	background    sync.WaitGroup
}

// chunk is the result of one read.
type chunk struct {
	buffer, unread []byte
	err            error
}

func startReadahead(read func([]byte) (int, error)) *readahead {
	r := &readahead{read: read}
	r.current.buffer, r.next.buffer = make([]byte, blockSize), make([]byte, blockSize)
	r.background.Go(r.readNext)
	return r
}

func (r *readahead) readNext() {
	count, err := r.read(r.next.buffer)
	r.next.unread, r.next.err = r.next.buffer[:count], err
}

func (r *readahead) Read(buffer []byte) (int, error) {
	for len(r.current.unread) == 0 {
		if r.current.err != nil {
			return 0, r.current.err
		}
		r.background.Wait()
		if r.current, r.next = r.next, r.current; r.current.err == nil {
			r.background.Go(r.readNext)
		}
	}
	count := copy(buffer, r.current.unread)
	r.current.unread = r.current.unread[count:]
	return count, nil
}
