package blob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Amazon's own library reads its files, since the S3 library cuts a key at a # and a command at its spaces. Only a profile is
// loaded, and never Amazon's chain of sources, which ends at the instance's metadata address.

// profileFiles are where a profile may be. A server has no config file.
type profileFiles struct{ config, credentials string }

func usersFiles() profileFiles {
	return profileFiles{
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename()),
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), config.DefaultSharedCredentialsFilename()),
	}
}

func profileName() string { return cmp.Or(os.Getenv("AWS_PROFILE"), "default") }

func (f profileFiles) load() (config.SharedConfig, error) {
	for _, path := range []string{f.config, f.credentials} {
		// The library would pass over the first profile, or the whole file, and requests might then go to Amazon.
		if content, err := os.ReadFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return config.SharedConfig{}, err
		} else if bytes.HasPrefix(content, []byte("\ufeff")) || bytes.IndexByte(content, 0) >= 0 {
			return config.SharedConfig{}, fmt.Errorf("%s has a byte-order mark or is UTF-16, which Amazon's tools do not read: save it as plain UTF-8", path)
		}
	}
	return config.LoadSharedConfigProfile(context.Background(), profileName(), func(o *config.LoadSharedConfigOptions) {
		o.ConfigFiles, o.CredentialsFiles = []string{f.config}, []string{f.credentials}
	})
}

func isNoProfile(err error) bool {
	return errors.As(err, new(config.SharedConfigProfileNotExistError))
}

// profileKeys gives a profile's keys, or those of its command or its SSO login.
type profileKeys struct {
	credentials.Expiry
	files profileFiles
}

func (p *profileKeys) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

func (p *profileKeys) RetrieveWithCredContext(cc *credentials.CredContext) (value credentials.Value, _ error) {
	profile, err := p.files.load()
	keys := profile.Credentials
	switch {
	case err != nil, keys.HasKeys():
	case profile.SSOSessionName+profile.SSOStartURL+profile.SSORoleName != "":
		value, err = new(credentials.FileAWSCredentials).RetrieveWithCredContext(cc)
	case profile.CredentialProcess != "":
		keys, err = processcreds.NewProvider(profile.CredentialProcess).Retrieve(context.Background())
	case p.files.config == "":
		err = errors.New("the profile needs both aws_access_key_id and aws_secret_access_key")
	}
	if keys.HasKeys() {
		value = credentials.Value{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken, Expiration: keys.Expires, SignerType: credentials.SignatureV4}
	}
	p.SetExpiration(value.Expiration, credentials.DefaultExpiryWindow) // With none they have expired, and the files are read again.
	return value, err
}
