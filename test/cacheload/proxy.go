package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

func runProxy(listenAddress, url string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var upBytes, downBytes atomic.Int64
	var copies sync.WaitGroup
	startCopy := func(destination, source net.Conn, total *atomic.Int64) {
		context.AfterFunc(ctx, func() { _ = source.Close() })
		copies.Go(func() {
			count, _ := io.Copy(destination, source) // Either end may reset its connection.
			total.Add(count)
			_ = destination.Close()
		})
	}
	for {
		client, err := listener.Accept()
		if ctx.Err() != nil {
			copies.Wait()
			fmt.Println(upBytes.Load(), downBytes.Load())
			return nil
		} else if err != nil {
			return err
		}
		server, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		if err != nil {
			return err
		}
		startCopy(server, client, &upBytes)
		startCopy(client, server, &downBytes)
	}
}
