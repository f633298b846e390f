package keys

import (
	"crypto/cipher"
	"crypto/hkdf"
	crand "crypto/rand"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // It deprecates X25519 itself, which the machines' protocol fixes.

	"capline/internal/base/fleeting"
	"capline/internal/base/must"
)

const (
	// ReplyKeyLifetime is the longest that a ledger, having sealed a reply, holds anything that opens it.
	ReplyKeyLifetime = 10 * time.Minute
	// maxLedgerKeys bounds a machine's cache of agreements, to which a placer can add by forging replies.
	maxLedgerKeys = 1024
)

type publicKey [32]byte

// A keyPair is for X25519. It belongs to one process, and is never written anywhere.
// Each machine agrees with each ledger, so this uses CIRCL's code, which is quicker than Go's: see journal/cost-of-a-contact.md.
type keyPair struct {
	private x25519.Key
	public  publicKey
}

var errLowOrder = errors.New("the public key has a low order")

func newKeyPair() *keyPair {
	k := new(keyPair)
	crand.Read(k.private[:])
	x25519.KeyGen((*x25519.Key)(&k.public), &k.private)
	return k
}

func (k *keyPair) agree(other publicKey) ([]byte, error) {
	var shared x25519.Key
	if !x25519.Shared(&shared, &k.private, (*x25519.Key)(&other)) {
		return nil, errLowOrder
	}
	return shared[:], nil
}

var (
	// machineKey lasts as long as its process, since a request may be sent again after any delay.
	// It opens only what that machine was dealt.
	machineKey = sync.OnceValue(newKeyPair)
	ledgerKey  fleeting.Value[keyPair]
	sessions   fleeting.Crowd[session]
)

// A session is a ledger's cached agreement with one machine. Making one costs as much as sealing a hundred replies.
type session struct {
	machine, ledger publicKey
	aead            cipher.AEAD
}

// sessionWith returns nil if the machine's key is unusable.
func (c *channel) sessionWith(machine publicKey) *session {
	if s := c.replies.Load(); s != nil && s.machine == machine {
		return s
	}
	own := ledgerKey.LoadOrMake(newKeyPair, ReplyKeyLifetime)
	shared, err := own.agree(machine)
	if err != nil {
		return nil
	}
	s := &session{machine, own.public, c.replyCipher(shared, machine, own.public)}
	// Lifetimes vary, so that a fleet which arrived together does not agree again together.
	sessions.Store(&c.replies, s, ReplyKeyLifetime-rand.N(ReplyKeyLifetime/4))
	return s
}

// replyCipher mixes in the machine's secret, which is what shows that a reply is the ledger's.
func (c *channel) replyCipher(shared []byte, machine, ledger publicKey) cipher.AEAD {
	info := "capline replies 1" + string(machine[:]) + string(ledger[:])
	return newGCM([32]byte(must.Get(hkdf.Key(sha256.New, shared, c.secret[:], info, 32))))
}

var sharedWithLedgers struct {
	sync.Mutex
	byKey map[publicKey][]byte
}

func sharedWithLedger(ledger publicKey) ([]byte, error) {
	cache := &sharedWithLedgers
	cache.Lock()
	defer cache.Unlock()
	if shared, known := cache.byKey[ledger]; known {
		return shared, nil
	}
	shared, err := machineKey().agree(ledger)
	if err != nil {
		return nil, err
	}
	if cache.byKey == nil || len(cache.byKey) == maxLedgerKeys {
		cache.byKey = map[publicKey][]byte{}
	}
	cache.byKey[ledger] = shared
	return shared, nil
}
