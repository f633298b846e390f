package main

import (
	"net"
	"time"

	"capline/internal/lab/drill/link"
)

// packet is what one Ethernet frame carries. The relay shares no code with the drill's links, and unlike them
// it moves bytes packet by packet.
const packet = 1448

// startRelay stands between one worker and a placer, until its listener is closed.
func startRelay(placer string, shape link.Shape) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		for worker, err := listener.Accept(); err == nil; worker, err = listener.Accept() {
			server, err := net.Dial("tcp", placer)
			if err != nil {
				_ = worker.Close()
				continue
			}
			go forward(worker, server, shape.RTT/2, shape.UpMbit)
			go forward(server, worker, shape.RTT/2, shape.DownMbit)
		}
	}()
	return listener, nil
}

func forward(from, to net.Conn, delay time.Duration, mbit float64) {
	type flight struct {
		bytes   []byte
		arrives time.Time
	}
	wire := make(chan flight, 4096)
	go func() {
		defer close(wire)
		var busyUntil time.Time
		for {
			bytes := make([]byte, packet)
			n, err := from.Read(bytes)
			if err != nil {
				return
			}
			if now := time.Now(); now.After(busyUntil) {
				busyUntil = now
			}
			busyUntil = busyUntil.Add(time.Duration(float64(n) * 8000 / mbit))
			wire <- flight{bytes[:n], busyUntil.Add(delay)}
		}
	}()
	for f := range wire {
		time.Sleep(time.Until(f.arrives))
		_, _ = to.Write(f.bytes) // the other direction sees a connection that has failed
	}
	_ = to.Close()
}
