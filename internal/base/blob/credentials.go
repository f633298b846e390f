package blob

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	instanceRole = "instance-role"
	rereadEvery  = time.Second
	roleTimeout  = 5 * time.Second
)

// A source is where a bucket's credentials come from. It never falls through to another, so a mistake cannot
// give a server the rights of its host.
type source struct {
	credentials.Provider
	name string
	// readAt spares each request the parsing of a file. The library's lock guards it.
	readAt time.Time
}

func chooseSource(asked string) (*source, error) {
	switch file := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"); {
	case asked == instanceRole:
		role := &credentials.IAM{Endpoint: os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), Client: &http.Client{Timeout: roleTimeout}}
		return &source{Provider: role, name: "the instance role"}, nil
	case namedKeysOption.MatchString(asked):
		keys := namedKeys(strings.TrimPrefix(asked, "env:"))
		return &source{Provider: keys, name: fmt.Sprintf("%[1]s_ACCESS_KEY_ID and %[1]s_SECRET_ACCESS_KEY", keys)}, nil
	case asked != "":
		return nil, errors.New("the blob store's option credentials can only be " + instanceRole + ", or env:NAME for the variables NAME_ACCESS_KEY_ID and NAME_SECRET_ACCESS_KEY")
	case file != "" && os.Getenv("AWS_ACCESS_KEY_ID") == "":
		return &source{Provider: &profileKeys{files: profileFiles{credentials: file}}, name: file}, nil
	}
	return environmentSource(), nil
}

var namedKeysOption = regexp.MustCompile(`^env:[A-Za-z_]\w{0,40}$`)

// namedKeys is the start of the names of some variables, so that one process can have other keys for a second store.
type namedKeys string

func (k namedKeys) Retrieve() (credentials.Value, error) {
	value := credentials.Value{
		AccessKeyID: os.Getenv(string(k) + "_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv(string(k) + "_SECRET_ACCESS_KEY"),
		SessionToken: os.Getenv(string(k) + "_SESSION_TOKEN"), SignerType: credentials.SignatureV4,
	}
	if value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return credentials.Value{}, errors.New("they are not both set")
	}
	return value, nil
}

func (k namedKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

// IsExpired is always true, since the library would otherwise never ask for the first time.
func (namedKeys) IsExpired() bool { return true }

func environmentSource() *source {
	return &source{Provider: new(credentials.EnvAWS), name: "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"}
}

func (s *source) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	value, err := s.Provider.RetrieveWithCredContext(cc)
	if err != nil {
		return value, fmt.Errorf("cannot get credentials from %s: %w", s.name, err)
	}
	s.readAt = time.Now()
	return value, nil
}

func (s *source) IsExpired() bool {
	return time.Since(s.readAt) >= rereadEvery && s.Provider.IsExpired()
}
