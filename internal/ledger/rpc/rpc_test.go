package rpc

import (
	"bytes"
	"testing"

	"capline/internal/ledger/directory"
	"capline/internal/proto/job"
)

func FuzzMessage(f *testing.F) {
	type finding struct {
		Attachment
		Status job.Status
		More   bool
	}
	seed, _ := (&message[finding]{Value: finding{Attachment: Attachment{[]byte("page")}, More: true}}).encode()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = new(message[directory.Archive]).decode(data)
		var first, second message[finding]
		if first.decode(data) != nil {
			return
		}
		again, _ := first.encode()
		if err := second.decode(again); err != nil || !bytes.Equal(first.Value.Attached, second.Value.Attached) || first.Value.More != second.Value.More {
			t.Errorf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
