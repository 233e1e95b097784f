//go:build linux

// Command skeleton measures the roofline of small saves and reads (journal/roofline.md). It stands in for
// `dedupvol serve` in scripts/compare.sh, and does only the work that the design cannot avoid: the HTTP
// request, SHA-256, the peer calls over TLS and the group-committed fsyncs. Its state is in maps, its leaders
// are fixed, and it has no authentication, timeout, retry or recovery. It is not a store.
package main

import (
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const nodeCount = 4

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	if len(os.Args) < 2 || os.Args[1] != "serve" {
		fmt.Println("unchecked.token") // the output of `dedupvol init`
		return
	}
	directory, listen := flag.String("data", "", ""), flag.String("listen", "", "")
	peerListen, join := flag.String("peer-listen", "", ""), flag.String("join", "", "")
	certificate, key := flag.String("tls-cert", "", ""), flag.String("tls-key", "", "")
	flag.String("host", "", "ignored")
	flag.String("secret-file", "", "ignored")
	requireSuccess(flag.CommandLine.Parse(os.Args[2:]))

	// The heap headroom and the descriptor table are those of a node.
	defer runtime.KeepAlive(make([]byte, 64<<20))
	_, _ = unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 16<<10-1)

	first, own := netip.MustParseAddrPort(*join), netip.MustParseAddrPort(*peerListen)
	requireSuccess(os.MkdirAll(*directory, 0o700))
	local := newNode(int(own.Port()-first.Port())/2, *directory)
	local.connectPeers(first)
	server := &http.Server{
		Addr: *listen, Handler: local,
		TLSConfig: &tls.Config{SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true},
	}
	if *certificate != "" {
		requireSuccess(server.ListenAndServeTLS(*certificate, *key))
	}
	requireSuccess(server.ListenAndServe())
}
