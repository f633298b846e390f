package layout

import (
	"fmt"
	"testing"
)

func TestTheLargestClusterCanReplaceEveryLedgerAndAddNone(t *testing.T) {
	l, err := New(addrs(MaxNodes), 3)
	for id := NodeID(1); id <= MaxNodes && err == nil; id++ {
		if l, err = l.Replace(id, fmt.Sprintf("successor%d:7400", id)); err == nil {
			err = l.Validate()
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := l.Replace(l.LastNode, "another:7400"); err == nil {
		t.Error("there is no end to the ledgers that are leaving")
	}
	for _, addr := range []string{"another:7400", addrs(1)[0]} {
		if _, err := l.Add(addr); err == nil {
			t.Errorf("%s is added", addr)
		}
	}
	if _, err := New(addrs(MaxNodes+1), 3); err == nil {
		t.Error("a new cluster has too many")
	}
}
