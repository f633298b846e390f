package blob

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/config"
)

// Amazon's command takes some files that its library for Go misreads or refuses. This file makes up the difference.

// profileFiles are where a profile may be. A server has no config file.
type profileFiles struct{ config, credentials string }

// profileTexts are what those files hold.
type profileTexts profileFiles

func usersFiles() profileFiles {
	return profileFiles{
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename()),
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), config.DefaultSharedCredentialsFilename()),
	}
}

// read fails on a file that is there and cannot be read. The library would pass over it, and so choose Amazon's endpoint.
func (f profileFiles) read() (texts profileTexts, _ error) {
	for text, path := range map[*string]string{&texts.config: f.config, &texts.credentials: f.credentials} {
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return texts, err
		}
		*text = string(content)
		if strings.ContainsRune(*text, 0) {
			return texts, errors.New(path + " is not UTF-8, and may be UTF-16: save it again as UTF-8")
		}
	}
	return texts, nil
}

// tidied puts a private copy in the place of each file that needs tidying, since the library takes only paths.
func (f profileFiles) tidied(texts profileTexts) (_ profileFiles, remove func(), _ error) {
	var copies []string
	remove = func() {
		for _, path := range copies {
			_ = os.Remove(path) // Only this user can read one that stays.
		}
	}
	for path, text := range map[*string]string{&f.config: texts.config, &f.credentials: texts.credentials} {
		if tidy(text) == text {
			continue
		}
		file, err := os.CreateTemp("", "capline-aws-")
		if err == nil {
			*path, copies = file.Name(), append(copies, file.Name())
			_, err = file.WriteString(tidy(text))
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			remove()
			return f, nil, err
		}
	}
	return f, remove, nil
}

// The library refuses the command's own default for this setting, which Capline does not use.
var legacyRetries = regexp.MustCompile(`(?im)^[ \t]*retry_mode[ \t]*[=:][ \t]*legacy.*`)

// tidy drops a byte order mark, which hides the first profile from the library. It keeps a line's indent only if that is
// deeper than the last setting's, since the library takes any indent for nesting.
func tidy(text string) string {
	var tidied strings.Builder
	outer := len(text)
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		bare := strings.TrimLeft(line, " \t")
		switch indent := len(line) - len(bare); {
		case strings.TrimSpace(bare) == "", bare[0] == '#', bare[0] == ';':
		case bare[0] == '[':
			outer = len(text)
		case indent <= outer:
			line, outer = bare, indent
		}
		tidied.WriteString(line)
	}
	return legacyRetries.ReplaceAllString(tidied.String(), "")
}

// requoted gives a credential_process back the quotes around its program. The library drops a quote from each end of any
// setting, also of "/my tools/keys" --for "my team".
func requoted(command string) string {
	program, quote := command, `"`
	if end := strings.IndexAny(command, `"'`); end >= 0 {
		program, quote = command[:end], command[end:end+1]
	}
	if _, err := exec.LookPath(program); err != nil {
		return command
	}
	return quote + command + quote
}
