package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
)

// An unfinished is the profile's note of a command that may have taken effect, and has not said so. To the cluster its repeat
// looks like a mistake: a name that is taken, or an address that it does not have. The note tells the two apart. It holds no secret.
type unfinished struct {
	path string
	// unplaced is why there is no profile.
	unplaced error
}

// unfinished returns the note of just this command at this cluster, which may not exist.
func (a *session) unfinished(cluster pki.Root, command ...string) unfinished {
	home, err := a.profile()
	name := api.DigestOf(slices.Concat([]string{ident.Hash(cluster).String()}, command)).String()
	return unfinished{filepath.Join(home.Dir, "unfinished", name+".json"), err}
}

// read reports whether there is a note. One that cannot be read counts as none, so the repeat is refused as a mistake would be.
func (u unfinished) read(content any) bool {
	if u.unplaced != nil {
		return false
	}
	data, err := os.ReadFile(u.path)
	return err == nil && json.Unmarshal(data, content) == nil
}

func (u unfinished) write(content any) error {
	if u.unplaced != nil {
		return u.unplaced
	}
	return safefile.Write(u.path, must.Get(json.Marshal(content)))
}

// begin writes a note that has nothing to add. The command is of use without it, so a profile that cannot be written does not stop it.
func (u unfinished) begin() { _ = u.write(struct{}{}) }

func (u unfinished) exists() bool { return u.read(new(struct{})) }

// end takes the command's outcome, and removes the note once that is success.
func (u unfinished) end(outcome error) error {
	if outcome == nil && u.unplaced == nil {
		_ = os.Remove(u.path) // Mostly there is none. One that stays only lets a further repeat succeed.
	}
	return outcome
}
