package api

import (
	"bytes"
	"cmp"
	"testing"
)

func TestAListsPartArrivesWholeBesideItsCall(t *testing.T) {
	key, part := EnvelopeKey([32]byte{1}), bytes.Repeat([]byte("\n{\"\x00\xff"), 100_000)
	sealed, _, err := SealCall(EnvelopePublic(key), Call{Method: PutList.Name, Body: []byte("{\n\"number\": 7}"), Bulk: part})
	if err != nil || len(sealed) > len(part)+1000 {
		t.Fatalf("%d bytes were sealed as %d (%v)", len(part), len(sealed), err)
	}
	var got ListPart
	call, _, err := OpenCall(key, sealed)
	if err = cmp.Or(err, call.Decode(&got)); err != nil || got.Number != 7 || !bytes.Equal(got.Sealed, part) {
		t.Errorf("part %d arrived with %d bytes (%v)", got.Number, len(got.Sealed), err)
	}
}
