package sent

import (
	"context"
	"crypto/hpke"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

var errNoPass = api.Errorf(api.Refused, "this token was reissued, so it shows who was given what only together with the customer's key, which this login lacks. "+
	"Log in with the token where you have submitted before, and run the command there, or use the login that `capline login --share` then prints")

// Pass fetches the token's pass, and opens it with the keyring's key or with the one in dir, which may be empty.
func Pass(ctx context.Context, dir string, caller *api.Caller, keys *Keyring) (ident.Hash, error) {
	sealed, err := api.GetPass.Call(ctx, caller, api.None{})
	if err != nil {
		return ident.Hash{}, err
	}
	if pass, opened := sealed.Open(privateOf(*keys.key.Load())); opened {
		return pass, nil
	}
	if dir == "" {
		return ident.Hash{}, errNoPass
	}
	book := Book{dir: dir, index: api.ListIndex{Account: sealed.Account}}
	saved, err := readKey(book.keyPath())
	if pass, opened := sealed.Open(privateOf(saved)); opened || err != nil {
		return pass, err
	}
	return ident.Hash{}, errNoPass
}

func privateOf(key api.Secret) hpke.PrivateKey { return api.EnvelopeKey(derive(key, "sealing")) }
