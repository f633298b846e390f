package api

import (
	"bytes"
	"encoding/json"
	"testing"
)

func TestASecretTravelsOnlyUnderAKeyThatIsSoonGone(t *testing.T) {
	secret := NewSecret()
	var recorded []Call
	placer := ledgerFor(t, func(call Call) (any, error) {
		if call.Method == InnerKey.Name {
			return CurrentInnerKey(), nil
		}
		recorded = append(recorded, call)
		var request PrepareRequest
		body, err := call.Request()
		if err == nil && (json.Unmarshal(body, &request) != nil || request.Secret != secret) {
			t.Error("the ledger did not get the secret")
		}
		return Prepared{}, err
	})
	caller := NewCallerWith(testToken(addrOf(placer)), placer.Client())
	for range 2 {
		if _, err := Prepare.Call(t.Context(), caller, PrepareRequest{Secret: secret}); err != nil {
			t.Fatal(err)
		}
		innerKey.Store(nil, 0) // its time is up, or another ledger leads
	}
	text, _ := secret.MarshalText()
	for _, call := range recorded {
		if _, err := call.Request(); err == nil || bytes.Contains(call.Body, text) {
			t.Error("a recorded call still gives the secret")
		}
	}
	if len(recorded) != 3 {
		t.Errorf("%d calls were sent, where one more than two was needed", len(recorded))
	}
}

func TestASecretIsFoundAnywhereInARequest(t *testing.T) {
	type nested struct{ Runs []struct{ Input *Secret } }
	if !Submit.Confidential() || !(Method[nested, None]{}).Confidential() || Status.Confidential() {
		t.Error("a method is taken for the wrong kind")
	}
}
