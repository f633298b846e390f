package keys

import (
	"bytes"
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
