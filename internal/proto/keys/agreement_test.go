package keys

import (
	"bytes"
	"crypto/ecdh"
	"math/rand/v2"
	"testing"

	"capline/internal/base/must"
)

// Whoever has a ledger's config has every machine's secret, and a placer has both messages.
func TestARecordedReplyDoesNotOpenWithTheMachinesSecret(t *testing.T) {
	secret := MachineSecret{1}
	request := ReceiptOf(secret.Channel().SealRequest(nil, 3, []byte("ask")))
	reply := secret.Channel().SealReply(nil, request, []byte("keys"))
	if plain, err := secret.Channel().OpenReply(nil, request, reply); err != nil || string(plain) != "keys" {
		t.Fatalf("the machine reads %q, %v", plain, err)
	}

	ledger, body := publicKey(reply), reply[len(publicKey{}):]
	if _, err := openMessage(newGCM(secret), nil, body, request[:]); err == nil {
		t.Error("the machine's secret opens it")
	}
	another := must.Get(newKeyPair().agree(ledger))
	if _, err := openMessage(secret.Channel().replyCipher(another, machineKey().public, ledger), nil, body, request[:]); err == nil {
		t.Error("a process with another private key opens it")
	}
	if _, err := (MachineSecret{2}).Channel().OpenReply(nil, request, reply); err == nil {
		t.Error("it passes as a reply to another machine")
	}
}

func TestAPlacerCannotPutItsOwnKeyInARequest(t *testing.T) {
	channel := MachineSecret{1}.Channel()
	request := channel.SealRequest(nil, 3, []byte("ask"))
	copy(request, newKeyPair().public[:])
	if _, err := channel.OpenRequest(nil, 3, request); err == nil {
		t.Error("the ledger would seal its reply to the placer")
	}
}

func TestARestartedMachineGetsANewSessionAndAnUnusableKeyGetsNothing(t *testing.T) {
	channel := MachineSecret{1}.Channel()
	var before Receipt
	copy(before[:], newKeyPair().public[:])
	channel.SealReply(nil, before, []byte("keys"))
	request := ReceiptOf(channel.SealRequest(nil, 3, nil))
	if _, err := channel.OpenReply(nil, request, channel.SealReply(nil, request, []byte("keys"))); err != nil {
		t.Error(err)
	}
	if sealed := channel.SealReply(nil, Receipt{}, []byte("keys")); len(sealed) > 0 {
		t.Errorf("a key of low order got %d bytes", len(sealed))
	}
}

func BenchmarkReply(b *testing.B) {
	channel, plain := MachineSecret{1}.Channel(), bytes.Repeat([]byte{1}, 400)
	request := ReceiptOf(channel.SealRequest(nil, 3, nil))
	sealed := channel.SealReply(nil, request, plain)
	b.Run("seal", func(b *testing.B) {
		for b.Loop() {
			sealed = channel.SealReply(sealed[:0], request, plain)
		}
	})
	b.Run("agree and seal", func(b *testing.B) {
		for b.Loop() {
			sessions.Store(&channel.replies, nil, 0)
			sealed = channel.SealReply(sealed[:0], request, plain)
		}
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			plain = must.Get(channel.OpenReply(plain[:0], request, sealed))
		}
	})
}

// Workers of earlier releases use Go's own X25519.
func TestAgreementsAreThoseOfTheStandardLibrary(t *testing.T) {
	own, dice := newKeyPair(), rand.NewChaCha8([32]byte{})
	standard := must.Get(ecdh.X25519().NewPrivateKey(own.private[:]))
	if publicKey(standard.PublicKey().Bytes()) != own.public {
		t.Fatal("the public keys differ")
	}
	// These have the points of order 2 and 4, also unreduced.
	others := []publicKey{{}, {1}, {31: 0x80}}
	for low := 0xec; low <= 0xff; low++ {
		others = append(others, publicKey(append([]byte{byte(low)}, bytes.Repeat([]byte{0xff}, 31)...)))
	}
	for range 100 {
		var other publicKey
		must.Get(dice.Read(other[:]))
		others = append(others, other)
	}
	for _, other := range others {
		want, wantErr := standard.ECDH(must.Get(ecdh.X25519().NewPublicKey(other[:])))
		if got, err := own.agree(other); !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) {
			t.Errorf("with %x: %x and %v, want %x and %v", other, got, err, want, wantErr)
		}
	}
}

func BenchmarkX25519(b *testing.B) {
	own, other := newKeyPair(), newKeyPair().public
	b.Run("ours", func(b *testing.B) {
		for b.Loop() {
			must.Get(own.agree(other))
		}
	})
	b.Run("standard", func(b *testing.B) {
		private, public := must.Get(ecdh.X25519().NewPrivateKey(own.private[:])), must.Get(ecdh.X25519().NewPublicKey(other[:]))
		for b.Loop() {
			must.Get(private.ECDH(public))
		}
	})
}
