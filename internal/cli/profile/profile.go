// Package profile is the folder in which the command keeps one user's tokens and job secrets.
package profile

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"capline/internal/base/safefile"
)

// A Role names one of the tokens that a profile keeps.
type Role string

// A profile keeps one current token for each role.
const (
	Customer Role = "customer"
	Operator Role = "operator"
)

// A Profile is a folder that only its user can read. It is made on first write.
type Profile struct{ Dir string }

// Locate finds the profile: dir if given, else $CAPLINE_HOME, else capline in the user's configuration folder.
func Locate(dir string) (Profile, error) {
	if dir = cmp.Or(dir, os.Getenv("CAPLINE_HOME")); dir == "" {
		config, err := os.UserConfigDir()
		if err != nil {
			return Profile{}, fmt.Errorf("%w: choose a folder with --home or CAPLINE_HOME", err)
		}
		dir = filepath.Join(config, "capline")
	}
	dir, err := filepath.Abs(dir)
	return Profile{dir}, err
}

// Token returns the saved token of a role, or "" if there is none.
func (p Profile) Token(role Role) (string, error) {
	data, err := os.ReadFile(p.tokenPath(role))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(data)), err
}

// SaveToken makes token the current one of its role. A cluster cannot show a token twice,
// so a different one that was there is kept, and SaveToken returns the path of that copy.
func (p Profile) SaveToken(role Role, token string) (replaced string, err error) {
	old, err := p.Token(role)
	if err != nil || old == token {
		return "", err
	}
	if old != "" {
		sum := sha256.Sum256([]byte(old))
		replaced = filepath.Join(p.Dir, "old-tokens", fmt.Sprintf("%s-%x.token", role, sum[:6]))
		if err := safefile.Write(replaced, []byte(old+"\n")); err != nil {
			return "", err
		}
	}
	return replaced, safefile.Write(p.tokenPath(role), []byte(token+"\n"))
}

func (p Profile) tokenPath(role Role) string { return filepath.Join(p.Dir, string(role)+".token") }
