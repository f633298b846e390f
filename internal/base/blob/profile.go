package blob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// Amazon's files are read here. The S3 library cuts a key at a # and a command at its spaces, and Amazon's own refuses a
// profile for settings and roles that Capline does not use.

// profileFiles are where a profile may be. A server has no config file.
type profileFiles struct{ config, credentials string }

func usersFiles() profileFiles {
	home, _ := os.UserHomeDir() // With none there is no file.
	folder := filepath.Join(cmp.Or(home, "/"), ".aws")
	return profileFiles{
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(folder, "config")),
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(folder, "credentials")),
	}
}

func profileName() string { return cmp.Or(os.Getenv("AWS_PROFILE"), "default") }

// A profile has settings as they are written, less their comments. A nested one is named like s3.endpoint_url.
type profile map[string]string

func (p profile) get(name string) string { return strings.Trim(p[name], `"'`) }

func (p profile) set(name, written string) {
	p[name] = strings.TrimSpace(comment.ReplaceAllString(written, "$1"))
}

var (
	comment      = regexp.MustCompile(`^((?:"[^"]*"|'[^']*'|[^"'])*?)\s+[#;].*`)
	whollyQuoted = regexp.MustCompile(`^("[^"]*"|'[^']*')$`)
)

// command is the credential_process, for a shell. Quotes around all of it hold a path for Amazon's command, and a whole line for its SDK.
func (p profile) command() string {
	line := p["credential_process"]
	if !whollyQuoted.MatchString(line) {
		return line
	}
	within := line[1 : len(line)-1]
	if _, err := exec.LookPath(within); err == nil {
		return line
	}
	return within
}

var errNoProfile = errors.New("there is no such profile")

func (f profileFiles) load() (profile, error) {
	options := ini.LoadOptions{InsensitiveKeys: true, IgnoreContinuation: true, IgnoreInlineComment: true, PreserveSurroundedQuote: true, AllowNestedValues: true}
	var files []*ini.File
	for _, path := range []string{f.config, f.credentials} {
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		file, err := ini.LoadSources(options, flushLeft(content))
		if err != nil { // The parser's own error repeats a line, which may hold a secret.
			return nil, fmt.Errorf("%s cannot be read as one of Amazon's files of settings", path)
		}
		files = append(files, file)
	}
	p, name := profile{}, profileName()
	found := []bool{name == "default" && p.add(files[0], name), p.add(files[0], "profile "+name), p.add(files[1], "profile "+name), p.add(files[1], name)}
	if p.add(files[0], "services "+p.get("services")); !slices.Contains(found, true) {
		return nil, errNoProfile
	}
	return p, nil
}

// flushLeft keeps a line's indent only if it is deeper than the last setting's, as Amazon's tools understand nesting.
// The library takes any indent for that.
func flushLeft(content []byte) (flushed []byte) {
	outer := len(content)
	for line := range bytes.Lines(content) {
		text := bytes.TrimLeft(line, " \t\ufeff")
		switch indent := len(line) - len(text); {
		case len(bytes.TrimSpace(text)) == 0, text[0] == '#', text[0] == ';':
			continue
		case text[0] == '[':
			line, outer = text, len(content)
		case indent <= outer:
			line, outer = text, indent
		}
		flushed = append(flushed, line...)
	}
	return flushed
}

func (p profile) add(file *ini.File, name string) (found bool) {
	section, err := file.GetSection(name)
	if err != nil {
		return false
	}
	for _, key := range section.Keys() {
		p.set(key.Name(), key.Value())
		for _, nested := range key.NestedValues() {
			name, value, _ := strings.Cut(nested, "=")
			p.set(key.Name()+"."+strings.TrimSpace(name), strings.TrimSpace(value))
		}
	}
	return true
}

// profileKeys gives a profile's keys, or those of its command or its SSO login.
type profileKeys struct {
	credentials.Expiry
	files profileFiles
}

func (k *profileKeys) Retrieve() (credentials.Value, error) { return k.RetrieveWithCredContext(nil) }

func (k *profileKeys) RetrieveWithCredContext(cc *credentials.CredContext) (value credentials.Value, _ error) {
	p, err := k.files.load()
	keys := aws.Credentials{AccessKeyID: p.get("aws_access_key_id"), SecretAccessKey: p.get("aws_secret_access_key"), SessionToken: p.get("aws_session_token")}
	switch {
	case err != nil, keys.HasKeys():
	case keys.AccessKeyID+keys.SecretAccessKey != "":
		err = errors.New("the profile needs both aws_access_key_id and aws_secret_access_key")
	case p["sso_session"]+p["sso_start_url"]+p["sso_role_name"] != "":
		value, err = new(credentials.FileAWSCredentials).RetrieveWithCredContext(cc)
	case p["credential_process"] != "":
		keys, err = runProcess(p.command())
	}
	if keys.HasKeys() {
		value = credentials.Value{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken, Expiration: keys.Expires, SignerType: credentials.SignatureV4}
	}
	k.SetExpiration(value.Expiration, credentials.DefaultExpiryWindow) // With none they have expired, and the files are read again.
	return value, err
}

// runProcess gives only the cause of the SDK's error, whose own text repeats the output, with its secrets.
func runProcess(command string) (aws.Credentials, error) {
	keys, err := processcreds.NewProvider(command).Retrieve(context.Background())
	if cause := errors.Unwrap(errors.Unwrap(err)); cause != nil {
		err = fmt.Errorf("its credential_process gave no keys in Amazon's form: %w", cause)
	}
	return keys, err
}
