package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAListOfNamesIsReadAsItWasMeantOrRefused(t *testing.T) {
	for _, test := range []struct{ content, column, want string }{
		{"B\xfcro S\xfcd\r\n", "", "another encoding than UTF-8"},
		{"\ufeffM\xf6ller\nM\xfcller\n", "", "another encoding than UTF-8"},
		{"a\x00n\x00n\x00", "", "another encoding than UTF-8"},
		{"\ufeffann\n\ufeffBüro\n", "", "ann Büro"},
		{"ann,Linux; 8 cores\nbob,Windows\n", "1", "ann bob"},
		{"ann;Linux, 8 cores\nbob;Windows\ncy\n", "1", "ann bob cy"},
		{"Lee, A\ta@example.org\nRay, B\tb@example.org\n", "1", "Lee, A Ray, B"},
		{"Lee, A|a@example.org\n", "2", "could be separated by"},
		{"Who;Mail\nLee, A;a@example.org\n", "who", "Lee, A"},
		{"Email,Cores\nann,1\nEmail,Cores\nbob,2\n", "email", "ann bob"},
		{"Email,Cores\nann,1\nCores,Email\n2,bob\n", "email", "header of another table"},
		{"Email,Cores\nann,1\nbob;2\n", "email", "not divided like the first"},
		{"Name,Cores\nann,1\n", "1", "reads as a heading"},
		{"Name\nann\n", "name", "ann"},
	} {
		path := filepath.Join(t.TempDir(), "list")
		if err := os.WriteFile(path, []byte(test.content), 0o600); err != nil {
			t.Fatal(err)
		}
		names, err := nameFlags{path: path, column: test.column}.read(nil)
		if err == nil && strings.Join(names, " ") != test.want || err != nil && (len(test.want) < 15 || !strings.Contains(err.Error(), test.want)) {
			t.Errorf("%q gave %q, %v", test.content, names, err)
		}
	}
}
