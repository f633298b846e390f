package ledger

import (
	"testing"

	"capline/internal/ledger/archive"
	"capline/internal/proto/ident"
)

func TestABackupTakesCopiesOfListsAndArchivesButOfNoDeposit(t *testing.T) {
	shelf, job := archive.ShelvesFolder+"cluster/customer/", ident.Job{1}
	for key, belongs := range map[string]bool{
		archive.DepositPrefix(shelf, job) + "wraps/1": false,
		shelf + "heads/" + job.String():               true,
		archive.Prefix(job) + "/1":                    true,
	} {
		if belongsInBackup(key) != belongs {
			t.Errorf("%s belongs in a backup: %t", key, !belongs)
		}
	}
}
