package rotation

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"capline/internal/base/must"
	"capline/internal/base/safefile"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// LedgerFile is the config with the new secret. It appears last, so no server can be given that secret too early.
const LedgerFile = "ledger.json"

const (
	lockFile, pendingFile, reportFile = "rotation.lock", "unfinished.json", "rotation.json"

	pendingFormat = "capline-rotation/1"
)

// An Account has a new token, in a file of the folder. A placer's is a config.
type Account struct {
	Role      api.Role `json:"role"`
	Name      string   `json:"name"`
	Suspended bool     `json:"suspended,omitempty"`
	File      string   `json:"file"`
}

// pending has the new secret from before the first mark is changed until the LedgerFile has it.
type pending struct {
	Format string     `json:"format"`
	After  pki.Root   `json:"after"`
	Secret ident.Hash `json:"secret"`
	// Accounts and Layout are the directory's, as it was last read whole.
	Accounts []directory.Stale `json:"accounts"`
	Layout   layout.Layout     `json:"layout"`
	// Doubted tells that machines' stamps may still have been needed to show a rollback, which a cluster that has stopped cannot say again.
	Doubted bool `json:"doubted"`
	// Fenced is set once the directory's mark has been under the secret.
	Fenced bool `json:"fenced"`
}

type folder struct {
	dir  string
	lock *flock.Flock
}

func invalid(format string, args ...any) error { return api.Errorf(api.Invalid, format, args...) }

// openFolder takes a folder that is empty, absent, or a rotation's.
func openFolder(dir string) (folder, error) {
	f := folder{dir, flock.New(filepath.Join(dir, lockFile))}
	if !f.has(lockFile) && !f.has(pendingFile) && !f.has(reportFile) {
		if err := errors.Join(setup.CheckEmpty(dir), safefile.MkdirAll(dir)); err != nil {
			return f, invalid("%v", err)
		}
	}
	if locked, err := f.lock.TryLock(); err != nil {
		return f, invalid("%s cannot be locked: name a folder on a local disk: %v", dir, err)
	} else if !locked {
		return f, api.Errorf(api.Conflict, "another command is writing %s: wait for it", dir)
	}
	return f, nil
}

func (f folder) close() { _ = f.lock.Close() } // Nothing was written through it.

func (f folder) path(name string) string { return filepath.Join(f.dir, filepath.FromSlash(name)) }

func (f folder) has(name string) bool {
	_, err := os.Stat(f.path(name))
	return !errors.Is(err, os.ErrNotExist)
}

func (f folder) read(name string, into any) error {
	text, err := os.ReadFile(f.path(name))
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		return invalid("%s cannot be read: %v", f.path(name), err)
	}
	return nil
}

func (f folder) write(name string, value any) error {
	return safefile.Write(f.path(name), append(must.Get(json.MarshalIndent(value, "", "  ")), '\n'))
}

// finished returns what an earlier run did, if that left this config's secret or gave it.
func (f folder) finished(config setup.LedgerConfig) (done Rotated, is bool, _ error) {
	if !f.has(LedgerFile) && (f.has(pendingFile) || !f.has(reportFile)) {
		return done, false, nil
	}
	written, err := setup.LoadLedger(f.path(LedgerFile))
	if err != nil || !written.Follows(config) {
		return done, false, invalid("%s is from another rotation: name a new folder", f.dir)
	}
	if err := f.read(reportFile, &done); err != nil {
		return done, false, err
	}
	done.Repeated = true
	return done, true, f.dropPending()
}

// pendingAfter returns what an unfinished run left, or else a new secret.
func (f folder) pendingAfter(config setup.LedgerConfig) (p pending, _ error) {
	root := config.Vault().Authority().Root()
	if !f.has(pendingFile) {
		return pending{Format: pendingFormat, After: root, Secret: ident.Hash(custody.NewSecret())}, nil
	}
	if err := f.read(pendingFile, &p); err != nil {
		return p, err
	}
	if p.Format != pendingFormat || p.After != root || p.Secret == (ident.Hash{}) || p.Layout.Validate() != nil {
		return p, invalid("%s has an unfinished rotation that began with another config: give that one", f.dir)
	}
	return p, nil
}

var roles = map[directory.Role]api.Role{directory.Placer: api.Placer, directory.Operator: api.Operator, directory.Customer: api.Customer}

func (f folder) writeAccounts(config setup.LedgerConfig, stale []directory.Stale, addrs []string) (accounts []Account, err error) {
	vault := config.Vault()
	token := api.Token{Cluster: vault.Identity(), Addrs: addrs}
	for _, a := range stale {
		token.Role, token.Secret = roles[a.Role], vault.RotatedToken(a.First)
		account := Account{token.Role, a.Name, a.Standing != directory.Active, fmt.Sprintf("%ss/%s", token.Role, fileName(a))}
		if a.Role == directory.Placer {
			account.File += ".json"
			err = config.WritePlacer(f.path(account.File), placerAddr(a.Name, config.PublicPlacers, addrs), token.Secret)
		} else {
			account.File += ".token"
			err = safefile.Write(f.path(account.File), []byte(token.Encode()+"\n"))
		}
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, account)
	}
	return accounts, nil
}

var (
	plainName   = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)
	deviceName  = regexp.MustCompile(`^(con|prn|aux|nul|com\d|lpt\d)$`)
	unplainPart = regexp.MustCompile(`[^a-z0-9]+`)
)

// fileName is the account's own name if every file system takes that, and keeps it apart from all others.
func fileName(a directory.Stale) string {
	if plainName.MatchString(a.Name) && !deviceName.MatchString(a.Name) {
		return a.Name
	}
	return fmt.Sprintf("_%.40s_%.12s", strings.Trim(unplainPart.ReplaceAllString(strings.ToLower(a.Name), "-"), "-"), a.First)
}

// placerAddr knows the places of the placers that `capline init` named. Any other gets the first.
func placerAddr(name string, founded, addrs []string) string {
	for i, addr := range founded {
		if name == setup.PlacerName(i+1) {
			return addr
		}
	}
	return addrs[0]
}

func (f folder) finish(config setup.LedgerConfig, rotated Rotated) error {
	if err := f.write(reportFile, rotated); err != nil {
		return err
	}
	if err := config.WriteCopy(f.path(LedgerFile)); err != nil {
		return err
	}
	return f.dropPending()
}

func (f folder) dropPending() error {
	if err := os.Remove(f.path(pendingFile)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// Install gives every server in a folder that `capline init` wrote its part of a finished rotation, and replaces the two tokens there.
// A placer's folder must have its account's name. It returns the configs that it has changed.
func Install(dir, servers string) (changed []string, _ error) {
	f := folder{dir: dir}
	var rotated Rotated
	if !f.has(LedgerFile) {
		return nil, invalid("%s is not the folder of a finished `capline cluster rotate-secret`", dir)
	} else if err := f.read(reportFile, &rotated); err != nil {
		return nil, err
	}
	fileOf := func(role api.Role, name string) string {
		if i := slices.IndexFunc(rotated.Accounts, func(a Account) bool { return a.Role == role && a.Name == name }); i >= 0 {
			return rotated.Accounts[i].File
		}
		return ""
	}
	entries, err := os.ReadDir(servers)
	if err != nil {
		return nil, invalid("%v", err)
	}
	for _, entry := range entries {
		path, file := filepath.Join(servers, entry.Name(), setup.ConfigName), fileOf(api.Placer, entry.Name())
		if _, err := setup.LoadLedger(path); err == nil {
			file = LedgerFile
		} else if file == "" {
			continue
		}
		if err := f.use(file, func(text []byte) error { return setup.UseSecret(path, text) }); err != nil {
			return changed, err
		}
		changed = append(changed, path)
	}
	if len(changed) == 0 {
		return nil, invalid("%s has no servers' folders: for one server, give its own file from %s", servers, dir)
	}
	for name, file := range map[string]string{setup.OperatorTokenName: fileOf(api.Operator, "admin"), setup.CustomerTokenName: fileOf(api.Customer, "default")} {
		if file != "" {
			err = errors.Join(err, f.use(file, func(text []byte) error { return safefile.Write(filepath.Join(servers, name), text) }))
		}
	}
	return changed, err
}

func (f folder) use(name string, use func([]byte) error) error {
	text, err := os.ReadFile(f.path(name))
	if err == nil {
		err = use(text)
	}
	if err != nil {
		return invalid("%v", err)
	}
	return nil
}
