package pki

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// CertificatePath is where a ledger serves Authority.PlacerHandler.
const CertificatePath = "/v1/placer-certificate"

// ownClockHeader marks a certificate that is dated by one ledger's clock alone.
const ownClockHeader = "Capline-Own-Clock"

const (
	// renewAfter leaves a placer most of a Lifetime in which to ride out an outage of the ledgers.
	renewAfter     = time.Hour
	renewCheck     = 10 * time.Second
	issueTimeout   = 3 * time.Second
	maxCertificate = 8 << 10
)

// ErrTokenRefused reports a placer token that the ledgers do not accept.
var ErrTokenRefused = errors.New("the ledger refused this placer's token, which is unknown, replaced, suspended or revoked: put one from `capline invite --role placer` under \"token\" in its config")

type issuer func(ctx context.Context, key ed25519.PublicKey) (der []byte, err error)

// A Credential is a server's present certificate and key.
type Credential struct {
	root    Root
	issue   issuer
	now     Clock
	dial    Dialer
	current atomic.Pointer[tls.Certificate]
}

func newCredential(ctx context.Context, root Root, issue issuer) (*Credential, error) {
	c := &Credential{root: root, issue: issue, now: systemClock}
	if err := c.renew(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// Root returns the authority that the credential's holder trusts.
func (c *Credential) Root() Root { return c.root }

// Expires is when the present certificate does.
func (c *Credential) Expires() time.Time { return c.current.Load().Leaf.NotAfter }

// DialVia sets the network of the clients that the credential will make.
func (c *Credential) DialVia(dial Dialer) { c.dial = dial }

// KeepFresh replaces the key and the certificate every hour, until ctx ends.
func (c *Credential) KeepFresh(ctx context.Context, log *slog.Logger) {
	for tick := time.Tick(renewCheck); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		_, now := c.now()
		if err := c.renewIfDue(ctx, now); err != nil && ctx.Err() == nil {
			log.Warn("cannot renew the certificate yet", "expires", c.current.Load().Leaf.NotAfter, "error", err)
		}
	}
}

func (c *Credential) renewIfDue(ctx context.Context, now time.Time) error {
	if now.Sub(c.current.Load().Leaf.NotBefore).Abs() < renewAfter {
		return nil
	}
	return c.renew(ctx)
}

func (c *Credential) renew(ctx context.Context) error {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	der, err := c.issue(ctx, public)
	if err != nil {
		return err
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return err
	}
	c.current.Store(&tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf})
	return nil
}

// PlacerCredential gets a placer's credential from the first of the ledgers that answers and is sure of the time.
// No quorum is needed: failing that it takes the certificate that ends last, unless its present one lasts longer.
// ledgers is called again at each renewal.
func PlacerCredential(ctx context.Context, root Root, token string, ledgers func() []string) (*Credential, error) {
	client := root.Client().HTTP(Ledger)
	var heldUntil time.Time
	return newCredential(ctx, root, func(ctx context.Context, key ed25519.PublicKey) ([]byte, error) {
		defer client.CloseIdleConnections()
		var best []byte
		failures, asked := []error{errors.New("no ledger gave a certificate")}, map[string]bool{}
		for _, addr := range ledgers() {
			if asked[addr] {
				continue
			}
			asked[addr] = true
			switch leaf, sure, err := requestCertificate(ctx, client, addr, token, key); {
			case err != nil:
				failures = append(failures, err)
			case sure:
				heldUntil = leaf.NotAfter
				return leaf.Raw, nil
			case leaf.NotAfter.Before(heldUntil):
				failures = append(failures, fmt.Errorf("ledger %s has compared its clock with no other's, and offers a certificate that ends sooner", addr))
			default:
				best, heldUntil = leaf.Raw, leaf.NotAfter
			}
		}
		if best == nil {
			return nil, errors.Join(failures...)
		}
		return best, nil
	})
}

func requestCertificate(ctx context.Context, client *http.Client, addr, token string, key ed25519.PublicKey) (_ *x509.Certificate, sure bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, issueTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+CertificatePath, bytes.NewReader(key))
	if err != nil {
		return nil, false, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(request)
	if err != nil {
		return nil, false, err
	}
	defer func() { _ = response.Body.Close() }()
	switch response.StatusCode {
	case http.StatusOK:
		der, err := io.ReadAll(io.LimitReader(response.Body, maxCertificate))
		if err != nil {
			return nil, false, err
		}
		leaf, err := x509.ParseCertificate(der)
		return leaf, response.Header.Get(ownClockHeader) == "", err
	case http.StatusUnauthorized:
		return nil, false, ErrTokenRefused
	}
	why, _ := io.ReadAll(io.LimitReader(response.Body, maxCertificate))
	return nil, false, fmt.Errorf("ledger %s answered %s: %s", addr, response.Status, bytes.TrimSpace(why))
}

// PlacerHandler gives a placer's certificate to whoever shows a token that gets a pass, and not ErrTokenRefused.
// agreed tells whether the authority's clock has been compared with another's.
func (a *Authority) PlacerHandler(passFor func(ctx context.Context, token string) (Pass, error), agreed func() bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		pass, err := passFor(r.Context(), strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		if errors.Is(err, ErrTokenRefused) {
			http.Error(w, err.Error(), http.StatusUnauthorized)
			return
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		key, err := io.ReadAll(io.LimitReader(r.Body, ed25519.PublicKeySize+1))
		if err != nil || len(key) != ed25519.PublicKeySize {
			http.Error(w, "the body must be an Ed25519 public key", http.StatusBadRequest)
			return
		}
		if !agreed() {
			w.Header().Set(ownClockHeader, "1")
		}
		der, err := a.issueNow(Placer, key, pass)
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_, _ = w.Write(der)
	})
}
