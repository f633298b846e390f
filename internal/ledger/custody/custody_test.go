package custody_test

import (
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

var (
	vault   = custody.NewVault(custody.Secret{1}, ident.Hash{1})
	secret  = keys.JobSecret{7}
	receipt = keys.ReceiptOf(vault.MachineSecret(4, 2).Channel().SealRequest(nil, 1, nil))
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// order wraps the secret under a key in a new store, and admits the job.
func order(t testing.TB) *job.Order {
	vault.UseStore(must.Get(blob.Open(t.TempDir())))
	o := &job.Order{ID: secret.ID(), Terms: job.Terms{Groups: 100, Cap: 5}, WrappedSecret: must.Get(vault.Wrap(t.Context(), secret))}
	check(t, vault.Admit(t.Context(), o))
	return o
}

func TestOneJobsWrappedSecretDoesNotOpenAsAnothers(t *testing.T) {
	swapped := order(t)
	swapped.ID = ident.Job{1}
	if vault.Admit(t.Context(), swapped) == nil {
		t.Error("it opened")
	}
}

func TestARequestOpensOnlyAsItsOwnMachineEvenWhenCached(t *testing.T) {
	sealed := vault.MachineSecret(8, 1).Channel().SealRequest(nil, 2, []byte("ask"))
	for range 2 {
		_, err := vault.OpenRequest(nil, 8, 1, 2, sealed)
		check(t, err)
		for _, claim := range [][3]uint32{{8, 2, 2}, {8 + 1<<19, 1, 2}, {8, 1, 3}} {
			if _, err := vault.OpenRequest(nil, ident.Machine(claim[0]), ident.Enrollment(claim[1]), ident.Shard(claim[2]), sealed); err == nil {
				t.Errorf("it opened as %v", claim)
			}
		}
	}
}
