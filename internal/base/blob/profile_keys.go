package blob

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// keysTimeout leaves time for a command that asks its user, and for a role after that.
const keysTimeout = 2 * time.Minute

// profileKeys gives the keys of a profile, which it loads again when its files change. Amazon's library keeps them until they expire.
type profileKeys struct {
	files   profileFiles
	texts   profileTexts
	current *profile
}

func (k *profileKeys) profile() (*profile, error) {
	texts, err := k.files.read()
	if err != nil || k.current != nil && texts == k.texts {
		return k.current, err
	}
	loaded, err := loadProfile(k.files, texts)
	if err != nil {
		return nil, err
	}
	k.texts, k.current = texts, &loaded
	return k.current, nil
}

// IsExpired leaves it to the source to say how often the files are looked at.
func (k *profileKeys) IsExpired() bool { return true }

func (k *profileKeys) Retrieve() (credentials.Value, error) { return k.RetrieveWithCredContext(nil) }

func (k *profileKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	p, err := k.profile()
	if err != nil {
		return credentials.Value{}, err
	} else if p.keys == nil {
		return credentials.Value{}, errors.New("the profile needs both aws_access_key_id and aws_secret_access_key")
	}
	ctx, cancel := context.WithTimeout(context.Background(), keysTimeout)
	defer cancel()
	keys, err := p.keys.Retrieve(ctx)
	if failure, ok := errors.AsType[*processcreds.ProviderError](err); ok && errors.Unwrap(failure.Err) != nil {
		// The library's own text repeats the output, with its secrets.
		err = fmt.Errorf("its credential_process gave no keys in Amazon's form: %w", errors.Unwrap(failure.Err))
	}
	value := credentials.Value{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken, SignerType: credentials.SignatureV4}
	if keys.CanExpire {
		value.Expiration = keys.Expires.Add(renewBefore) // The library's cache has taken that off.
	}
	return value, err
}
