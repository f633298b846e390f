package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

var clusterKey = EnvelopeKey([32]byte{1})

func testToken(addrs ...string) Token {
	return Token{Role: Customer, Secret: Secret{7, 7, 7}, Addrs: addrs, Cluster: Identity{Envelope: EnvelopePublic(clusterKey), Attest: ident.Hash{3}}}
}

func TestATokenSurvivesBeingMailedAndSaved(t *testing.T) {
	want := testToken("a.example:7000", "[::1]:7001")
	text := want.Encode()
	for _, saved := range []string{text, "\uFEFF" + text + "\r\n", "  " + text[:70] + "\n" + text[70:]} {
		if got, err := ParseToken(saved); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("ParseToken(%q) = %v, %v", saved, got, err)
		}
	}
}

func TestEveryCutOrMistypedTokenIsRefusedWithoutEchoingIt(t *testing.T) {
	text := testToken("a.example:7000").Encode()
	// The last character may hold unused bits.
	for i := range len(text) - 1 {
		typo := text[:i] + map[bool]string{true: "B", false: "A"}[text[i] == 'A'] + text[i+1:]
		for _, bad := range []string{text[:i], typo} {
			if _, err := ParseToken(bad); CodeOf(err) != Unauthorized || strings.Contains(err.Error(), text[17:27]) {
				t.Fatalf("ParseToken(%q) = %v", bad, err)
			}
		}
	}
}

func TestAPlacerCanNeitherReadNorAlterACall(t *testing.T) {
	token := testToken()
	sealed, _, err := SealCall(token.Cluster.Envelope, Call{Method: "status", Token: token.Secret, Body: []byte(`"private"`)})
	if err != nil || bytes.Contains(sealed, []byte("private")) {
		t.Fatalf("sealed %q, %v", sealed, err)
	}
	if call, _, err := OpenCall(clusterKey, sealed); err != nil || call.Token != token.Secret {
		t.Fatalf("opened %v, %v", call, err)
	}
	for i := range sealed {
		altered := bytes.Clone(sealed)
		altered[i] ^= 1
		if _, _, err := OpenCall(clusterKey, altered); err == nil {
			t.Fatalf("a change at byte %d went unnoticed", i)
		}
	}
}

func TestAReplyOpensOnlyForItsOwnCall(t *testing.T) {
	call := Call{Method: "status", Body: []byte("{}")}
	sealed, mine, _ := SealCall(EnvelopePublic(clusterKey), call)
	_, other, _ := SealCall(EnvelopePublic(clusterKey), call)
	_, ledgers, _ := OpenCall(clusterKey, sealed)
	want := ResultsPage{Page: []byte("results"), Next: 8, More: true}
	reply := ledgers.Seal(want, nil)

	var got ResultsPage
	if err := mine.Open(reply, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("opened %v, %v", got, err)
	}
	if err := other.Open(reply, &got); !errors.Is(err, ErrEnvelope) {
		t.Errorf("an identical call's key gave %v", err)
	}
	reply[0] = replyError
	if err := mine.Open(reply, &got); !errors.Is(err, ErrEnvelope) {
		t.Errorf("a reply turned into an error gave %v", err)
	}
}

func TestOnlyTheMachinesOwnKeyOpensItsSecret(t *testing.T) {
	seed, want := Secret{5}, Enrolled{Machine: 3, Enrollment: 2, Secret: Secret{9}}
	placer := ledgerFor(t, func(Call) (any, error) { return must.Get(MachineOf(seed).Sealer())(want), nil })
	caller := NewCallerWith(testToken(addrOf(placer)), placer.Client())
	if got, err := caller.Enroll(t.Context(), seed); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("Enroll = %v, %v", got, err)
	}
	if got, err := caller.Enroll(t.Context(), Secret{6}); err == nil {
		t.Errorf("another key opened %v", got)
	}
}

func serve(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	return server
}

func addrOf(server *httptest.Server) string { return server.Listener.Addr().String() }

func ledgerFor(t *testing.T, answer func(Call) (any, error)) *httptest.Server {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		sealed, _ := io.ReadAll(r.Body)
		call, key, err := OpenCall(clusterKey, sealed)
		if err != nil {
			t.Error(err)
			return
		}
		_, _ = w.Write(key.Seal(answer(call)))
	})
}

func TestACallGetsPastPlacersThatLieOrFail(t *testing.T) {
	forger := serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"name":"forged"}`)) })
	denier := serve(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no such job", http.StatusNotFound) })
	electing := ledgerFor(t, func(Call) (any, error) { return nil, io.ErrUnexpectedEOF })
	honest := ledgerFor(t, func(Call) (any, error) { return Who{Name: "acme"}, nil })
	caller := NewCallerWith(testToken(addrOf(forger), addrOf(denier), addrOf(electing), addrOf(honest)), honest.Client())
	caller.route.turn = 0
	if who, err := WhoAmI.Call(t.Context(), caller, None{}); err != nil || who.Name != "acme" {
		t.Errorf("WhoAmI = %v, %v", who, err)
	}
}

func TestTheLedgersRefusalEndsACallAtOnce(t *testing.T) {
	var calls atomic.Int32
	placer := ledgerFor(t, func(Call) (any, error) { calls.Add(1); return nil, Errorf(NotFound, "no such job") })
	_, err := Status.Call(t.Context(), NewCallerWith(testToken(addrOf(placer)), placer.Client()), JobRef{})
	if CodeOf(err) != NotFound || calls.Load() != 1 {
		t.Errorf("got %v after %d calls", err, calls.Load())
	}
}

func FuzzDecoders(f *testing.F) {
	sealed, key, _ := SealCall(EnvelopePublic(clusterKey), Call{Body: []byte("{}")})
	f.Add(sealed)
	f.Add(key.Seal(RecordsPage{Records: [][]byte{{1}, {}}}, nil))
	f.Add([]byte(testToken("a:1").Encode()))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _ = OpenCall(clusterKey, data)
		_ = key.Open(data, new(RecordsPage))
		_ = new(ResultsPage).UnmarshalBinary(data)
		_ = new(RecordsPage).UnmarshalBinary(data)
		if token, err := ParseToken(string(data)); err == nil {
			if again, err := ParseToken(token.Encode()); err != nil || !reflect.DeepEqual(again, token) {
				t.Errorf("%q does not survive a round trip: %v", data, err)
			}
		}
	})
}
