package cli

import "testing"

func TestWhoPassesAModelIsAdvisedToRerunWithOne(t *testing.T) {
	h := newAdvisedCustomer(t)
	h.join(2, nil)
	h.send(6, nil, "--cap", "100%", "--no-combine", "--wait")
	h.call("submit", h.input, "--cap", "100%", "--model", "../inference/testdata/classify.model")
	h.exited(exitHeld, "--model FILE` runs them again")
}
