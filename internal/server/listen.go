//go:build linux

package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// openListeners also completes the advertised addresses in config.Node.
func openListeners(config *Config) (client, peer net.Listener, err error) {
	address, err := net.ResolveTCPAddr("tcp", config.ListenAddress)
	if err != nil {
		return nil, nil, fmt.Errorf("--listen: %w", err)
	}
	if !address.IP.IsLoopback() && config.CertificateFile == "" && !config.AllowsPlainHTTP {
		return nil, nil,
			fmt.Errorf("--listen %s would accept tokens over unencrypted HTTP; "+
				"set --tls-cert and --tls-key, or --allow-plain-http", config.ListenAddress)
	}
	if client, err = listenForClients(address.String()); err != nil {
		return nil, nil, fmt.Errorf("--listen: %w", err)
	}
	if peer, err = net.Listen("tcp", config.PeerAddress); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("--peer-listen: %w", err), client.Close())
	}
	if err := completeAddresses(config, client.Addr().(*net.TCPAddr), peer.Addr()); err != nil {
		return nil, nil, errors.Join(err, client.Close(), peer.Close())
	}
	return client, peer, nil
}

// listenForClients sets maxUnsentBytes on the listener, from which the accepted sockets inherit it.
func listenForClients(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return limitUnsentBytes(socket, maxUnsentBytes)
	}}
	config.SetMultipathTCP(false) // Go's default is MPTCP, for which older kernels lack the option.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return batchingListener{listener.(*net.TCPListener)}, nil
}

func completeAddresses(config *Config, client *net.TCPAddr, peer net.Addr) error {
	advertised := &config.Node
	advertised.Address = cmp.Or(advertised.Address, peer.String())
	host, _, err := net.SplitHostPort(advertised.Address)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("peers cannot dial %q; set --advertise to this node's HOST:PORT", advertised.Address)
	}
	for _, address := range advertised.JoinAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--join takes peer addresses as HOST:PORT: %w", err)
		}
	}
	if !client.IP.IsUnspecified() {
		host = client.IP.String()
	}
	derived := url.URL{Scheme: "http", Host: net.JoinHostPort(host, strconv.Itoa(client.Port))}
	if config.CertificateFile != "" {
		derived.Scheme = "https"
	}
	advertised.Endpoint = cmp.Or(advertised.Endpoint, derived.String())
	parsed, err := url.Parse(advertised.Endpoint)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("--advertise-url %q is not an http or https URL", advertised.Endpoint)
	}
	return nil
}

// newPeerDialer dials from the IP address of listener if that is a specific one, so that packet
// filters see one address for each node.
func newPeerDialer(listener net.Listener) func(context.Context, string) (net.Conn, error) {
	var dialer net.Dialer
	if ip := listener.Addr().(*net.TCPAddr).IP; !ip.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: ip}
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			// Without this option each connection reserves a local port for all destinations.
			return socket.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			})
		}
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
}

// limitStalls bounds the waits for a client that the front ends do not see. net/http drains an
// unread body and flushes the response without a deadline, even for a request without a token.
func limitStalls(handler http.Handler, timeout time.Duration) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// Setting a deadline fails only on a closed connection.
		controller := http.NewResponseController(w)
		limitRead := func() {
			if r.ProtoMajor == 1 && r.ContentLength != 0 {
				_ = controller.SetReadDeadline(time.Now().Add(timeout))
			}
		}
		limitRead()
		handler.ServeHTTP(w, r)
		limitRead()
		_ = controller.SetWriteDeadline(time.Now().Add(timeout))
	}
}

func serveClients(server *http.Server, listener net.Listener) (err error) {
	if server.TLSConfig != nil {
		err = server.ServeTLS(tlsOnlyListener{listener}, "", "")
	} else {
		err = server.Serve(listener)
	}
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}
