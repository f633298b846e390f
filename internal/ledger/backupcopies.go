package ledger

import (
	"encoding/json"
	"net/http"

	"capline/internal/ledger/escrow"
	"capline/internal/ledger/mesh"
	"capline/internal/migrate/register"
)

// serveCopies leaves out those of an earlier release's register, since the backup's directory has all that those say.
func (n *node) serveCopies(w http.ResponseWriter, r *http.Request) {
	var had map[string]bool
	if err := json.NewDecoder(r.Body).Decode(&had); err != nil {
		mesh.WriteError(w, err)
	} else if escrow.WriteTar(w, n.config.CopiesDir(), had, func(key string) bool { return !register.Holds(key) }) != nil {
		panic(http.ErrAbortHandler) // so that the caller cannot take a part for the whole
	}
}
