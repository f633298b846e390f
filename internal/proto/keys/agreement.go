package keys

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"time"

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
type keyPair struct {
	private *ecdh.PrivateKey
	public  publicKey
}

func newKeyPair() *keyPair {
	private := must.Get(ecdh.X25519().GenerateKey(nil))
	return &keyPair{private, publicKey(private.PublicKey().Bytes())}
}

func (k *keyPair) agree(other publicKey) ([]byte, error) {
	return k.private.ECDH(must.Get(ecdh.X25519().NewPublicKey(other[:])))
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
