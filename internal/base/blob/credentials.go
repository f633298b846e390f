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
	// promptRenewal is how long a request waits for new keys while it has valid ones.
	promptRenewal = 200 * time.Millisecond
)

// A source is where a bucket's credentials come from. It never falls through to another, so a mistake cannot
// give a server the rights of its host.
type source struct {
	credentials.Provider
	name string

	// The library's lock guards the rest. readAt spares each request the parsing of a file, and a failing service a crowd.
	readAt time.Time
	// held has the last keys, and failure says why there are no later ones.
	held    credentials.Value
	failure error
	// renewing is nil unless the provider is at work, which nothing else may then call.
	renewing chan renewal
}

type renewal struct {
	keys credentials.Value
	err  error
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

// RetrieveWithCredContext goes on with keys until their stated end, if their renewal fails or hangs.
// Keys with no end are only as good as their source.
func (s *source) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	var patience time.Duration
	if s.renewing == nil && (s.failure == nil || time.Since(s.readAt) >= rereadEvery) {
		renewing := make(chan renewal, 1)
		go func() {
			keys, err := s.Provider.RetrieveWithCredContext(nil)
			renewing <- renewal{keys, err}
		}()
		if s.renewing = renewing; s.failure == nil {
			patience = promptRenewal
		}
	}
	if s.renewing != nil {
		s.awaitRenewal(patience)
	}
	if s.failure != nil && !s.holdsValidKeys() {
		return credentials.Value{}, fmt.Errorf("cannot get credentials from %s: %w", s.name, s.failure)
	}
	return s.held, nil
}

func (s *source) awaitRenewal(patience time.Duration) {
	var impatient <-chan time.Time
	if s.holdsValidKeys() && len(s.renewing) == 0 {
		impatient = time.After(patience)
	}
	select {
	case r := <-s.renewing:
		if s.renewing, s.failure = nil, r.err; r.err == nil {
			s.held = r.keys
		}
	case <-impatient:
	}
	s.readAt = time.Now()
}

func (s *source) holdsValidKeys() bool { return time.Now().Before(s.held.Expiration) }

func (s *source) IsExpired() bool {
	if s.renewing != nil || s.failure != nil {
		return time.Since(s.readAt) >= rereadEvery || !s.holdsValidKeys()
	}
	return time.Since(s.readAt) >= rereadEvery && s.Provider.IsExpired()
}
