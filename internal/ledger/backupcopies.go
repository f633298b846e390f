package ledger

import (
	"encoding/json"
	"net/http"

	"capline/internal/ledger/archive"
	"capline/internal/ledger/escrow"
	"capline/internal/ledger/mesh"
	"capline/internal/migrate/register"
)

func (n *node) serveCopies(w http.ResponseWriter, r *http.Request) {
	var had map[string]bool
	if err := json.NewDecoder(r.Body).Decode(&had); err != nil {
		mesh.WriteError(w, err)
	} else if escrow.WriteTar(w, n.config.CopiesDir(), had, belongsInBackup) != nil {
		panic(http.ErrAbortHandler) // so that the caller cannot take a part for the whole
	}
}

// belongsInBackup leaves out an earlier release's register, since the backup's directory has all that it says.
// It leaves out deposits too, or a restore would bring back what a deposit key opened before it was replaced.
func belongsInBackup(key string) bool {
	_, _, isDeposit := archive.DepositOfKey(key)
	return !isDeposit && !register.Holds(key)
}
