package main

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

// An abuse lasts for one connection, and says how that ended.
var abuses = map[string]func(a *abuser, address string) string{
	"frames": overTLS(wire.ReportProtocol, true, func(a *abuser, conn net.Conn) string {
		go io.Copy(io.Discard, conn) //nolint:errcheck // It ends with the connection.
		for {
			report := wire.Report{Epoch: 1, Window: a.Schedule.At(time.Now()), Report: a.flood}
			if _, err := conn.Write(wire.Frame(wire.KindReport, report.Encode())); err != nil {
				return "closed"
			}
		}
	}),
	"json": overTLS("http/1.1", true, func(a *abuser, conn net.Conn) string {
		for {
			head := fmt.Appendf(nil, `{"epoch":1,"window":%d,"p":{`, a.Schedule.At(time.Now()))
			if status := post(conn, "", head, a.floodJSON); status != "202 Accepted" && status != "409 Conflict" {
				return status
			}
		}
	}),
	"bombs": overTLS("http/1.1", true, func(_ *abuser, conn net.Conn) string {
		return post(conn, "Content-Encoding: gzip\r\n", nil, bomb())
	}),
	"garbage": overTLS(wire.ReportProtocol, true, func(_ *abuser, conn net.Conn) string {
		_, _ = io.CopyN(conn, rand.Reader, 4096)
		for {
			kind, body, err := wire.ReadFrame(conn, 1<<20)
			if err != nil {
				return "closed"
			}
			if refusal, err := wire.DecodeRefusal(body); kind == wire.KindRefusal && err == nil {
				return fmt.Sprint(refusal.Code)
			}
		}
	}),
	"slow": overTLS("http/1.1", true, func(a *abuser, conn net.Conn) string {
		fmt.Fprintf(conn, "POST /v1/reports HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(a.floodJSON)+100, a.floodJSON)
		return dribble(conn)
	}),
	"stall": func(a *abuser, address string) string {
		conn, err := a.dialer.Dial("tcp", address)
		if err != nil {
			return unreachable()
		}
		defer conn.Close()
		_, _ = conn.Write([]byte{22, 3, 1, 16, 0}) // The start of a long TLS record.
		return dribble(conn)
	},
	"connect":   overTLS(wire.ReportProtocol, true, func(*abuser, net.Conn) string { return "handshake done" }),
	"anonymous": overTLS("http/1.1", false, func(*abuser, net.Conn) string { return "handshake done" }),
}

type abuser struct {
	*folder.Collector
	dialer    *net.Dialer
	flood     fdr.Report
	floodJSON []byte
}

func newAbuser(own *folder.Collector, epoch *placement.Epoch, committee int, source net.IP) *abuser {
	a := &abuser{Collector: own, dialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: source}, Timeout: 15 * time.Second}}
	for position, line := range epoch.Committees[committee].Lines {
		a.flood.Lines, a.flood.P = append(a.flood.Lines, uint32(position)), append(a.flood.P, fdr.Strong)
		a.floodJSON = fmt.Appendf(a.floodJSON, `%q:1.234567890123456789012345678e-300,`, epoch.Inventory.Name(line))
	}
	a.floodJSON = append(bytes.TrimSuffix(a.floodJSON, []byte(",")), "}}"...)
	return a
}

func overTLS(protocol string, certified bool, abuse func(*abuser, net.Conn) string) func(*abuser, string) string {
	return func(a *abuser, address string) string {
		config := a.Credentials.ClientTLS(protocol)
		if !certified {
			config.GetClientCertificate = nil
		}
		conn, err := tls.DialWithDialer(a.dialer, "tcp", address, config)
		if err != nil {
			return unreachable()
		}
		defer conn.Close()
		return abuse(a, conn)
	}
}

// unreachable pauses, so that the siege leaves this machine's cores to the cluster that it measures.
func unreachable() string {
	time.Sleep(250 * time.Millisecond)
	return "turned away"
}

func post(conn net.Conn, header string, head, rest []byte) string {
	fmt.Fprintf(conn, "POST /v1/reports HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", header, len(head)+len(rest), head)
	_, _ = conn.Write(rest) // A refusal may come first.
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return "closed"
	}
	defer response.Body.Close()
	return response.Status
}

func dribble(conn net.Conn) string {
	for {
		if _, err := conn.Write([]byte{' '}); err != nil {
			return "closed"
		}
		time.Sleep(time.Second)
	}
}

// bomb unpacks to 100 MB.
var bomb = sync.OnceValue(func() []byte {
	var packed bytes.Buffer
	stream := gzip.NewWriter(&packed)
	_, _ = stream.Write(make([]byte, 100<<20))
	_ = stream.Close()
	return packed.Bytes()
})
