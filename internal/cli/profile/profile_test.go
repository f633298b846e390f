package profile

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestAReplacedTokenIsKeptAndAllArePrivate(t *testing.T) {
	p := Profile{filepath.Join(t.TempDir(), "new", "home")}
	var replaced string
	for i, token := range []string{"first", "first", "second"} {
		var err error
		if replaced, err = p.SaveToken(Customer, token); err != nil || (replaced != "") != (i == 2) {
			t.Fatalf("saving %s replaced %q: %v", token, replaced, err)
		}
	}
	old, _ := os.ReadFile(replaced)
	current, _ := p.Token(Customer)
	if other, err := p.Token(Operator); string(old) != "first\n" || current != "second" || other != "" || err != nil {
		t.Errorf("the old token is %q, the current %q and the operator's %q: %v", old, current, other, err)
	}
	for _, path := range []string{p.Dir, replaced, p.tokenPath(Customer)} {
		if info, err := os.Stat(path); err != nil || runtime.GOOS != "windows" && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is %v: %v", path, info, err)
		}
	}
}
