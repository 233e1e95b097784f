// Package rawsocket reads and writes TCP sockets without announcing the system calls to Go's scheduler.
//
// The sockets are non-blocking, so no other thread needs to take over during a call. An announced call still wakes
// the runtime's monitor thread, which then polls every 20 µs until the process is idle again. See journal/request-cost.md.
package rawsocket
