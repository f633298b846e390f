package keys_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
)

var (
	secret    = keys.JobSecret{1}
	documents = []byte("privileged and confidential")
)

// Results stay readable only while this holds. The values were worked out apart from this package, with Python's hmac.
func TestTheKeyScheduleNeverChanges(t *testing.T) {
	job := secret.Keys()
	id, group, result, combine := secret.ID(), job.Group(7), job.Result(ident.GroupTask(7)), job.Result(ident.CombineTask(7))
	for want, have := range map[string][]byte{
		"f09212b65705556d2db1af18d3e2dd3b":                                 id[:],
		"97139c0b0bbdeb7f3276a5bf4418919051d4b252b0747dab1b76319d9d33e32b": group[:],
		"1c37004069f9e720f7bd2eac3d517d8915bdab4b0456ebf41aca4b90dc382b57": result[:],
		"ded915d71a94130bbd8a50186dde28968a3df34b0f5863ddb511572098e2aa8a": combine[:],
	} {
		if hex.EncodeToString(have) != want {
			t.Errorf("want %s, have %x", want, have)
		}
	}
}

func TestAGroupOpensOnlyWithItsOwnKey(t *testing.T) {
	job := secret.Keys()
	record := job.SealGroup(nil, 7, 1, documents)
	plain, seen, err := job.Group(7).Open(nil, record)
	if err != nil || !bytes.Equal(plain, documents) || !job.Genuine(7, seen) || len(record) > keys.RecordBound(len(documents)) {
		t.Fatalf("the record opens as %q, %v", plain, err)
	}
	if job.Genuine(8, seen) || bytes.Equal(record, job.SealGroup(nil, 7, 1, documents)) {
		t.Error("a witness passes for another group's, or a nonce was used twice")
	}
	// A combiner holds the result key.
	for _, other := range []keys.GroupKey{job.Group(8), keys.JobSecret{2}.Keys().Group(7), keys.GroupKey(job.Group(7).Result(secret.ID(), secret.ID()))} {
		if _, _, err := other.Open(nil, record); !errors.Is(err, keys.ErrDamaged) {
			t.Errorf("another key gives %v", err)
		}
	}
}

func TestInputThatAReaderForgedOpensButIsNotGenuine(t *testing.T) {
	job := secret.Keys()
	record := job.SealGroup(nil, 7, 1, documents)
	// A reader can encrypt anything under the group's key, but has only the input MAC of the true input.
	forged := job.SealGroup(nil, 7, 1, []byte("nothing to see"))
	copy(forged[len(forged)-16:], record[len(record)-16:])
	if _, seen, err := job.Group(7).Open(nil, forged); err != nil || job.Genuine(7, seen) {
		t.Fatalf("the forgery is genuine, or does not open: %v", err)
	}
}

func TestEqualResultsSealAlikeAndOnlyForTheirOwnJobAndTask(t *testing.T) {
	task := ident.GroupTask(7)
	key := secret.Keys().Result(task)
	sealed := key.Seal(secret.ID(), task, documents)
	if plain, err := key.Open(secret.ID(), task, sealed); err != nil || !bytes.Equal(plain, documents) || len(sealed) != len(documents)+keys.ResultOverhead {
		t.Fatalf("the result opens as %q, %v", plain, err)
	}
	if !bytes.Equal(sealed, secret.Keys().Group(7).Result(secret.ID(), secret.ID()).Seal(secret.ID(), task, documents)) {
		t.Error("two owners with the same result would disagree")
	}
	_, otherJob := key.Open(ident.Job{1}, task, sealed)
	_, otherTask := key.Open(secret.ID(), ident.CombineTask(7), sealed)
	if !errors.Is(otherJob, keys.ErrDamaged) || !errors.Is(otherTask, keys.ErrDamaged) {
		t.Errorf("another job gives %v, and another task %v", otherJob, otherTask)
	}
}

func TestAPlacerCannotRedirectOrReflectAMessage(t *testing.T) {
	channel := keys.MachineSecret{1}.Channel()
	request := channel.SealRequest(nil, 3, []byte("ask"))
	reply := channel.SealReply(nil, keys.ReceiptOf(request), []byte("keys"))
	ask, _ := channel.OpenRequest(nil, 3, request)
	answer, _ := channel.OpenReply(nil, keys.ReceiptOf(request), reply)
	if string(ask) != "ask" || string(answer) != "keys" || len(request) != len(ask)+keys.ChannelOverhead {
		t.Fatalf("the messages open as %q and %q", ask, answer)
	}
	refused := func(_ []byte, err error) bool { return errors.Is(err, keys.ErrDamaged) }
	for name, ok := range map[string]bool{
		"another shard":        refused(channel.OpenRequest(nil, 4, request)),
		"another machine":      refused(keys.MachineSecret{2}.Channel().OpenRequest(nil, 3, request)),
		"another request":      refused(channel.OpenReply(nil, keys.ReceiptOf(channel.SealRequest(nil, 3, ask)), reply)),
		"a reply as a request": refused(channel.OpenRequest(nil, 3, reply)),
		"a request as a reply": refused(channel.OpenReply(nil, keys.ReceiptOf(request), request)),
	} {
		if !ok {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestSecretsDoNotPrint(t *testing.T) {
	text := fmt.Sprint(secret, keys.MachineSecret{1}, keys.GroupKey{1}, keys.ResultKey{1})
	if text != "[job secret] [machine secret] [group key] [result key]" {
		t.Fatal(text)
	}
}

func FuzzOpen(f *testing.F) {
	job, channel, task := secret.Keys(), keys.MachineSecret{1}.Channel(), ident.GroupTask(7)
	f.Add([]byte{})
	f.Add(job.SealGroup(nil, 7, 1, documents))
	f.Add(job.Result(task).Seal(secret.ID(), task, documents))
	f.Add(channel.SealRequest(nil, 3, documents))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		check := func(plain []byte, err error) {
			if err == nil && !bytes.Equal(plain, documents) {
				t.Fatalf("%x opens as %q", sealed, plain)
			}
		}
		plain, _, err := job.Group(7).Open(nil, sealed)
		check(plain, err)
		check(job.Result(task).Open(secret.ID(), task, sealed))
		check(channel.OpenRequest(nil, 3, sealed))
	})
}
