package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/base/words"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
)

func TestAFreshBudgetWithoutTheKeyDoesNotSendWhatAColleagueKept(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	token := must.Get(cluster.operator.Invite(t.Context(), client.Customer, "two"))[0].Token.Encode()
	keeper, colleague := idleCustomer{t: t, home: t.TempDir()}, idleCustomer{t: t, home: t.TempDir()}
	keeper.run(exitOK, "login", token)
	colleague.run(exitOK, "login", token)
	keeper.submit(batchOf(t, 1000, 100, "", 0), "--cap", "40%")
	colleague.submit(batchOf(t, 2000, 100, "", 0), "--cap", "40%", "--fresh-budget")
	id := keeper.submit(append(keepingLarge, batchOf(t, 0, 100, "F", 50))...).ID
	fresh := []string{"submit", batchOf(t, 0, 400, "F", 50), "--cap", "40%", "--fresh-budget"}
	if said := colleague.run(exitHeld, fresh...); !strings.Contains(said, "--send-kept "+words.ShortID(id)) || colleague.countJobs() != 3 {
		t.Errorf("it says %s", said)
	}
	fresh = []string{batchOf(t, 0, 100, "F", 50), "--cap", "40%", "--fresh-budget", "--large-families", "local", "--send-kept", words.ShortID(id)}
	own := colleague.submit(fresh...)
	// Its own job must not stop it, even if it was interrupted just as that opened.
	noError(t, os.Rename(filepath.Join(colleague.home, "sent", "lists", own.ID.String()), filepath.Join(own.Folder, "list")))
	noError(t, os.Remove(filepath.Join(own.Folder, "receipt")))
	if again := colleague.submit(fresh...); again.ID != own.ID || own.Local != 50 {
		t.Errorf("after %s, which kept %d, came %s", own.ID, own.Local, again.ID)
	}
}

// keyless is another profile with the customer's token, and without its keys.
func (c idleCustomer) keyless() idleCustomer {
	token := must.Get(api.ParseToken(strings.TrimSpace(c.run(exitOK, "login", "--share"))))
	token.Key, token.DepositKey, c.home = api.Secret{}, api.Secret{}, c.t.TempDir()
	c.run(exitOK, "login", token.Encode())
	return c
}

func (c idleCustomer) checkStopsAtKeeper(id, input string) {
	c.t.Helper()
	said := c.run(exitHeld, "submit", input, "--cap", "40%", "--fresh-budget", "--large-families", "accept")
	if !strings.Contains(said, "--send-kept "+words.ShortID(must.Get(client.ParseJobID(id)))) {
		c.t.Errorf("it says %s", said)
	}
}

func TestAFamilyThatWasSentAndThenKeptStopsALoginWithoutTheKey(t *testing.T) {
	t.Parallel()
	keeper, input := newIdleCustomer(t), batchOf(t, 0, 100, "F", 50)
	keeper.submit(input, "--cap", "40%", "--large-families", "accept")
	id := keeper.submit(input, "--cap", "40%", "--large-families", "local", "--fresh-budget").ID
	keeper.keyless().checkStopsAtKeeper(id.String(), input)
}

func TestWhatADeletedJobOfTheLastReleaseKeptStopsALoginWithoutTheKey(t *testing.T) {
	t.Parallel()
	release, keeper, input := clustertest.Release(t, "73d01d6"), newIdleCustomer(t), batchOf(t, 0, 100, "F", 50)
	id := keeper.submitWith(release, append(keepingLarge, input)...)
	keeper.run(exitOK, "delete", id, "--yes")
	keeper.keyless().checkStopsAtKeeper(id, input)
}

func TestADATWithOneByteForALetterAndALineBreakIsKnownInEitherOrder(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	for charset, text := range map[string]string{
		"ibm866": "Договор\nпоставки", "iso-8859-2": "Žaloba\nproti firme", "macintosh": "Ærø\nkommune", "windows-874": "กฎหมาย\nแรงงาน",
		"shift_jis": "ｼｮｳﾋﾝ\n契約", "big5": "付款時間\n合同",
	} {
		saved := strings.ReplaceAll(must.Get(must.Get(htmlindex.Get(charset)).NewEncoder().String(text)), "\n", "\xae")
		texts := map[string]string{"DAT": saved, "JSON Lines": strings.ReplaceAll(text, "\n", `\r\n`)}
		for first, second := range map[string]string{"DAT": "JSON Lines", "JSON Lines": "DAT"} {
			firm := cluster.another(charset + first)
			firm.submit(savedAs(t, loadFileOf(first, 20, func(int) string { return texts[first] })), "--cap", "100%")
			later := savedAs(t, loadFileOf(second, 50, func(int) string { return texts[second] }))
			if sent := firm.submit(later, "--cap", "100%", "--only-new").Documents; sent != 30 {
				t.Errorf("in %s, %s after %s sent %d texts, of which 30 were new", charset, second, first, sent)
			}
		}
	}
}

func TestSoundTextsThatDifferInADoubtfulLetterAreNew(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	for _, text := range []string{"он", "но"} {
		if sent := firm.submit(savedAs(t, loadFileOf("JSON Lines", 20, func(int) string { return text })), "--cap", "100%"); sent.Documents != 20 || sent.Existing {
			t.Errorf("%q gave %+v", text, sent)
		}
	}
}
