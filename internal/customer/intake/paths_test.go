package intake

import (
	"os"
	"path/filepath"
	"testing"
)

func link(t *testing.T, target, name string) {
	t.Helper()
	if err := os.Symlink(target, name); err != nil {
		t.Fatal(err)
	}
}

func TestLinksLeaveTheInputsFolderOnlyByOption(t *testing.T) {
	private := write(t, ".", files{"key": "secret"})
	delivery := write(t, ".", files{"file.csv": "id,path\na,mail/key\n", "folder.csv": "id,path\na,TEXT\\key\n", "mail/.keep": ""})
	link(t, filepath.Join(private, "key"), filepath.Join(delivery, "mail/key"))
	link(t, private, filepath.Join(delivery, "TEXT"))
	for input, want := range map[string]string{"file.csv": "a=secret", "folder.csv": "a=secret", "mail": "key=secret"} {
		path := filepath.Join(delivery, input)
		expectError(t, path, Options{}, "leads by a link", "--root")
		expectGroups(t, scan(t, path, Options{Root: private}), want)
	}
}

func TestLinksWithinTheInputAndToItAreFollowed(t *testing.T) {
	delivery := write(t, ".", files{"load": "id,path\na,mail/copy\n", "mail/first": "x"})
	link(t, "first", filepath.Join(delivery, "mail/copy"))
	shortcut := filepath.Join(t.TempDir(), "shortcut")
	link(t, delivery, shortcut)
	expectGroups(t, scan(t, filepath.Join(shortcut, "load"), Options{}), "a=x")
	expectGroups(t, scan(t, filepath.Join(shortcut, "mail"), Options{}), "copy=x first=x")
}

func TestTheOutputMayBeNoPartOfTheInput(t *testing.T) {
	dir := write(t, ".", files{"load": "id,path\na,mail/1.txt\n", "mail/1.txt": "x", "labels.csv": "from an earlier run"})
	load, mail, text := filepath.Join(dir, "load"), filepath.Join(dir, "mail"), filepath.Join(dir, "mail/1.txt")
	for _, test := range [][2]string{{load, load}, {load, text}, {mail, text}} {
		expectError(t, test[0], Options{Output: test[1]}, "would overwrite")
	}
	expectGroups(t, scan(t, load, Options{Output: filepath.Join(dir, "labels.csv")}), "a=x")
}
