package intake

import (
	"fmt"
	"strings"
	"testing"
)

func TestAHeadingTellsOfItsColumnOnlyByWholeWords(t *testing.T) {
	tying := func(heading string) string {
		return tableOf(t, heading, ordersOf(60)["together"], func(i int) (any, any) { return fmt.Sprint("C", i), fmt.Sprint("F", i/3) })
	}
	for heading := range strings.SplitSeq("Real Estate,REALESTATE,Consent,consent,Lobby,Allocation,Information Set,Operating Unit,Tissue,Dupont,Validated,"+
		"CONSOLIDATEDGROUP,Candidate,Timeline,Discount,Source ID,Set Name,Dedup Family ID,source.id,Host ID,HOSTDOCID,Host_Reference,Extracted From,Belongs To", ",") {
		expectError(t, tying(heading), Options{}, fmt.Sprintf("--family-column %q", heading))
	}
	for heading := range strings.SplitSeq("Billing State,Last Saved By,All Custodians,GLOBALCUSTODIAN,SUBJECTLINE,Filesize,DATELASTMOD,nearDupIDs,SHA256,MD5Hash,"+
		"E-mail To,cc,File Name,product_id,Attachment File Names,ATTACHNAMES,XMLPath,Conversation-Index,Box No.,"+
		"From Address,FromEmail,headers.From,from.emailAddress.address,metadata.source,SENTDATEGMT,host,Host Name,Sent To,Assigned To,Mail From,email.to", ",") {
		if _, err := Scan(t.Context(), tying(heading), Options{}); err != nil {
			t.Error(err)
		}
	}
}
