package ledger

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"slices"
	"strings"
	"time"
)

const detourWithin = 5 * time.Second

// serveDetour carries a placer's link to a ledger that it does not reach. That link has its own TLS, from end to end.
func (n *node) serveDetour(placer *tls.Conn) {
	hangUp := func() { _ = placer.NetConn().Close() }
	defer hangUp()
	ctx, cancel := context.WithTimeout(context.Background(), detourWithin)
	defer cancel()
	inTime := context.AfterFunc(ctx, hangUp)
	from := bufio.NewReader(placer)
	line, err := from.ReadSlice('\n')
	name, address, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	if err != nil || !n.peerLacks(address, name) {
		return
	}
	peer, err := n.credential.Client().DialTCP(ctx, address)
	if err != nil {
		return
	}
	defer func() { _ = peer.Close() }()
	if inTime() {
		go func() {
			defer hangUp()
			_, _ = io.Copy(placer, peer) // Either end's failure shows at the other as a closed connection.
		}()
		_, _ = io.Copy(peer, from)
	}
}

// peerLacks is true only of a member that has just answered, so that no placer has a ledger dial anything else.
// One that has the placer is linked to it under another address.
func (n *node) peerLacks(address, placer string) bool {
	reach := n.peersReach.Load()
	for _, peer := range n.mesh.Layout().Nodes {
		if reach != nil && peer.Addr == address && peer.ID != n.config.Node {
			placers, answered := (*reach)[peer.ID]
			return answered && !slices.Contains(placers, placer)
		}
	}
	return false
}
