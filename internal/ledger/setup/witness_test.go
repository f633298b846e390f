package setup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/layout"
)

func TestAWitnessThatWouldGoBackWithTheClusterIsRefused(t *testing.T) {
	dir := t.TempDir()
	blobs, ledger, link := filepath.Join(dir, "blobs"), filepath.Join(dir, "ledger-1"), filepath.Join(dir, "link")
	if err := os.Mkdir(blobs, 0o700); err != nil || os.Symlink(blobs, link) != nil {
		t.Skip("this system has no links")
	}
	one := must.Get(layout.New([]string{"localhost:1", "127.0.0.2:2", "[::1]:3"}, 3))
	several := must.Get(layout.New([]string{"a=L1.example:1", "b=10.0.0.2:1", "c=l3.example:1"}, 3))
	const bucket = "s3://capline/main?endpoint=https://store.example"
	for _, c := range []struct {
		layout                  layout.Layout
		blobs, witness, refusal string
	}{
		{one, blobs, blobs + "-witness", ""},
		{one, blobs, blobs, "within the other"},
		{one, blobs, dir, "within the other"},
		{one, blobs, filepath.Join(link, "new", "witness"), "within the other"},
		{one, blobs, "file://" + filepath.ToSlash(blobs) + "/x/../witness", "within the other"},
		{one, blobs, filepath.Join(ledger, "data", "witness"), "a ledger's files"},
		{one, bucket, "s3://capline/main/witness?endpoint=https://STORE.example:443/", "within the other"},
		{one, bucket, "s3://capline/main-witness?endpoint=https://store.example", ""},
		{several, bucket, "s3://capline/main-witness?endpoint=https://store.example", "blob store's bucket"},
		{several, "s3://capline/a?region=eu-west-1", "s3://capline/b?endpoint=https://s3.eu-west-1.amazonaws.com", "blob store's bucket"},
		{several, bucket, "s3://capline/main?endpoint=https://other.example", ""},
		{several, bucket, "s3://witness?endpoint=https://store.example", ""},
		{several, bucket, filepath.Join(dir, "witness"), "a ledger's disk"},
		{several, bucket, "s3://witness?endpoint=http://l1.example:8333", "a ledger's machine"},
		{several, bucket, "s3://witness?endpoint=http://10.0.0.2", "a ledger's machine"},
		{several, bucket, "s3://witness?endpoint=http://127.0.0.1:8333", "a ledger's machine"},
	} {
		err := CheckWitness(c.witness, c.blobs, c.layout, ledger)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s beside %s gives %v, and not %q", c.witness, c.blobs, err, c.refusal)
		}
	}
}

func TestOnlyALedgerOfTheClusterCanRecordAChoice(t *testing.T) {
	own, other := LedgerConfig{Data: t.TempDir()}, LedgerConfig{}
	own.Secret[0], other.Secret[0], other.Data = 1, 2, own.Data
	own.Witness = WitnessChoice{Number: 1, Location: "s3://witness"}
	dropped := own.Witness.Next("", 0)
	for writer, want := range map[*LedgerConfig]uint32{&other: 1, &own: 2} {
		if err := writer.KeepWitness(dropped); err != nil || own.KeptWitness().Number != want {
			t.Errorf("the choice is %+v, and not number %d: %v", own.KeptWitness(), want, err)
		}
	}
}
