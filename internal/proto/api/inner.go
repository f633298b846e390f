package api

import (
	"context"
	"crypto/hpke"
	"encoding/json"
	"reflect"
	"time"

	"capline/internal/base/fleeting"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

// The envelope's key follows from a ledger's config for good, and a placer can record envelopes. So a request that
// holds a Secret is first sealed to an inner key, which one ledger keeps in memory for a few minutes.
const (
	// InnerKeyLifetime is the longest that a ledger holds an inner key.
	InnerKeyLifetime = 5 * time.Minute
	innerInfo        = "capline inner call 1 "
	// expired never reaches a Caller's user, since the call is sealed again.
	expired Code = "expired"
)

// InnerKey returns the CurrentInnerKey of the ledger that answers calls.
var InnerKey = Method[None, ident.Hash]{Name: "inner-key", Roles: []Role{Owner, Customer, Operator}}

var innerKey fleeting.Value[hpke.PrivateKey]

// CurrentInnerKey returns the public half of this process's inner key.
func CurrentInnerKey() ident.Hash {
	return EnvelopePublic(*innerKey.LoadOrMake(func() *hpke.PrivateKey { return new(must.Get(kem.GenerateKey())) }, InnerKeyLifetime))
}

// Confidential reports whether the method's request holds a Secret.
func (Method[Q, R]) Confidential() bool { return holdsSecret(reflect.TypeFor[Q]()) }

// holdsSecret goes by the type, so that a new call cannot forget to ask for an inner key.
func holdsSecret(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Struct:
		for field := range t.Fields() {
			if holdsSecret(field.Type) {
				return true
			}
		}
	case reflect.Array, reflect.Slice, reflect.Pointer, reflect.Map:
		return t == reflect.TypeFor[Secret]() || holdsSecret(t.Elem())
	}
	return false
}

// Request returns the call's body, from under the inner key if it is there.
func (c Call) Request() (json.RawMessage, error) {
	if c.Inner == nil {
		return c.Body, nil
	}
	if key := innerKey.Load(); key != nil {
		if body, err := hpke.Open(*key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(innerInfo+c.Method), c.Inner); err == nil {
			return body, nil
		}
	}
	return nil, Errorf(expired, "the call is sealed to a key that this ledger does not have")
}

// confide makes a call with its body under the inner key, and fetches that again whenever it has gone.
func (c *Caller) confide(ctx context.Context, call Call, reply any) error {
	body := call.Body
	call.Body = nil
	for start := time.Now(); ; {
		key := c.innerKey.Load()
		fresh := key == nil
		if fresh {
			fetched, err := InnerKey.Call(ctx, c, None{})
			if err != nil {
				return err
			}
			key = &fetched
			c.innerKey.Store(key)
		}
		var err error
		call.Inner, err = hpke.Seal(must.Get(kem.NewPublicKey(key[:])), hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(innerInfo+call.Method), body)
		if err != nil {
			return err
		}
		if err = c.do(ctx, call, reply); CodeOf(err) != expired {
			return err
		}
		c.innerKey.CompareAndSwap(key, nil)
		if fresh && time.Since(start) >= c.Patience {
			return errUnanswered(err)
		}
	}
}
