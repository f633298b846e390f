package replica

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/wire"
)

func TestAGreetingNamesWhatIsWrong(t *testing.T) {
	newer := greeting{from: 1, to: 2}.encode()
	newer[len(protocolMagic)]++
	for want, sent := range map[string][]byte{
		"does not speak": []byte("GET / HTTP/1.1\r\nHost: x\r\n\r\n"),
		fmt.Sprint("version ", protocolVersion+1): newer,
		"expects node 3 ":                         greeting{from: 1, to: 3}.encode(),
	} {
		if _, err := readGreeting(bytes.NewReader(sent), 2); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// FuzzConnection checks that whatever decodes survives being encoded again.
func FuzzConnection(f *testing.F) {
	members := wire.Membership{Lineage: 7, Voters: []Member{{Node: 1, Addr: "a"}}, Learners: []Member{{Node: 2, Addr: "b"}}}
	kind, change, _ := pb.MarshalConfChange(wire.NewChange(pb.ConfChangeAddNode, 2, members))
	for _, m := range []*wire.Message{
		{Group: 1, FromBoot: 2, ToBoot: 3, Report: &wire.Report{Ask: true, Term: 4, Known: members, Pending: members.Voters}},
		{Raft: &pb.Message{Type: pb.MsgApp.Enum(), Term: new(uint64(2)), Entries: []*pb.Entry{{Data: []byte("x")}, {Type: &kind, Data: change}}}},
	} {
		f.Add(appendMessage(greeting{from: 1, to: 2}.encode(), m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := bytes.NewReader(data)
		g, err := readGreeting(stream, 2)
		if err != nil {
			return
		}
		m, err := readMessage(stream, g)
		if err != nil {
			return
		}
		encoded := appendMessage(nil, m)
		if again, err := readMessage(bytes.NewReader(encoded), g); err != nil || !bytes.Equal(appendMessage(nil, again), encoded) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}
