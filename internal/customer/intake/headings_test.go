package intake

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

// The rules for headings have swung, each fix undoing another. So every case goes into this one table.

// A headed column has one value for each set of rows, under each of some headings.
type headed struct {
	// value has the set's number for %d, with four digits for %4d, as letters for %w and as a hash for %x.
	value string
	// rows is the size of a set.
	rows     int
	headings string
}

func cellOf(value string, set int) string {
	word := strings.Map(func(r rune) rune { return r + 'a' - '0' }, fmt.Sprint(set))
	return `"` + strings.NewReplacer("%d", fmt.Sprint(set), "%4d", fmt.Sprint(1000+set), "%w", word, "%x", fmt.Sprintf("%.16x", sha256.Sum256([]byte(word))), `"`, `""`).Replace(value) + `"`
}

const (
	ofPeople       = "X-From,X-To,X-cc,X-bcc,Copy To,Copied To,header_from,envelope_from,Fax To,Reply-To,From,To,CC,BCC,#From,#To,Email From,Email To,EMAIL_FROM,Mail From,Sent To,Sender Name"
	ofParents      = "Host ID,HOSTDOCID,Host_Reference,Host Document,Extracted From,Belongs To,Linked To,Appended To,Container,Lead Document,Source ID,source.id,Bundle"
	ofFiles        = "Attachments,attachment,Attached Files,Email Attachments,ATTACHLIST,Attachment List"
	ofNearlyOthers = "Real Estate,REALESTATE,Consent,consent,Lobby,Allocation,Allocation Group,Assignment Group,Information Set,Information Unit,Operating Unit,Tissue,Dupont,DUPONTID," +
		"Validated,CONSOLIDATEDGROUP,Consolidated Group,Candidate,CandidateSet,Timeline,Discount,Set Name,Dedup Family ID,Attachment Source,ROLLEDGROUP"
)

var (
	ordinaryColumns = []headed{
		// Only their names tell what these hold.
		{"F%d", 3, "Billing State,Last Saved By,All Custodians,GLOBALCUSTODIAN,SUBJECTLINE,Filesize,DATELASTMOD,nearDupIDs,SHA256,MD5Hash,E-mail To,cc,File Name,product_id," +
			"Attachment File Names,ATTACHNAMES,XMLPath,Conversation-Index,Box No.,From Address,FromEmail,To Address,headers.From,from.emailAddress.address,metadata.source," +
			"SENTDATEGMT,SORTDATEUTC,host,Host Name,ip,latitude,Sent To,Assigned To,Mail From,email.to,NDUPID,EMTHREADID,hashval,EMLTHREADIDX,XDUPGRP,HASHSTR,CUSTODIANNM"},
		{"user%d@example.com", 3, ofPeople + ",Email From (SMTP Address),Return-Path,Absender,On Behalf Of"},
		{"user%d@example.com", 3, "Reporter Email,work_email,E-Mail 2"},
		{"ann.%w@example.com", 3, "Reporter,Von"},
		{"image%4d.png", 3, ofFiles},
		{"Exhibit %d signed.pdf; smime.p7s", 3, ofFiles},
		{"scan%d.pdf (12 KB)", 3, ofFiles},
		{"ann.%w@example.com; bob@example.com", 3, ofPeople},
		{"Ann Lee%w <ann%d@example.com>", 3, ofPeople},
		{"Phillip K Allen%w", 3, ofPeople},
		{"Allen%w, Phillip K. </O=ENRON/OU=NA/CN=RECIPIENTS/CN=PALLEN%d>", 3, ofPeople},
		{"Tim Belden%w <Tim Belden/Enron@EnronXGate>", 3, ofPeople},
		{"+1 713 555 %4d", 3, "Fax To,Fax From"},
		// Relativity.
		{"%x", 3, "MD5 Hash,SHA1 Hash,SHA256 Hash,Processing Duplicate Hash,Conversation Index,Email Threading ID,In Reply To ID"},
		{"REL%4d", 3, "Email Thread Group,Email Duplicate ID,Textual Near Duplicate Group,Textual Near Duplicate Principal,Processing Folder Path,Virtual Path,Source Path"},
		{"Budget for %w", 3, "Unified Title,Email Subject,Conversation,Title,Author,Primary Custodian,DeDuped Custodians,Company,Meeting Organizer"},
		{"firm%w.com", 3, "Email Sender Domain,Email Recipient Domains"},
		{"%d", 30, "Level,Number of Attachments,Recipient Count,Importance,Sensitivity"},
		{"ann%w.pst", 30, "Container Name,Email Store Name,Originating Processing Set,Message Class,Record Type,Time Zone Field"},
		// Concordance, as the SEC and the DOJ ask for it.
		{"%x", 3, "MD5HASH,HASHMD5,HASHSHA,HASHVALUE,CONVERSATION_INDEX,CONVINDEX,THREADID,ET_THREADID,NEARDUPID,DUPEID"},
		{"Lee%w, Ann", 3, "CUSTODIAN,ALLCUSTODIANS,DUPECUSTODIAN,CUSTODIAN_OTHER,AUTHOR,LASTAUTHOR,FROM,TO,SUBJECT,FILENAME,FILE_NAME,ORIGFOLDER,INTFILEPATH,FOLDERLABEL"},
		{"01/02/%4d", 3, "DATESENT,DATERCVD,DATE_CREATED,DATE_MOD,DATE_ACCESSD,PRINTED_DATE,MASTER_DATE"},
		{"%4d", 3, "PGCOUNT,FILE_SIZE,ATTACHCOUNT,ATTCOUNT,TIMESENT,TIME_SENT/TIME_ZONE,BOX#"},
		{"VOL%d", 30, "VOLUME,PRODVOL,PROD_VOLUME,DOCTYPE,FILE_EXTEN,FILEEXT,APPLICATION"},
		// EDRM.
		{"x%d", 3, "#Subject,#DateSent,#DateReceived,#AttachmentNames,#FileName,#FileExtension,#FileSize,#DateCreated,#Author,#Title,Hash,LocationURI,MimeType"},
		{"Flag %w", 30, "#HasAttachments,#ReadFlag,#ImportanceFlag,#MessageClass,#FlagStatus"},
		// The Enron corpus.
		{`\Ann_Lee_Jan2002_%d\Lee, Ann\Sent Mail`, 3, "X-Folder,X-FileName,X-Origin,Subject,user,Content-Type"},
		{"Allen-%w", 30, "Content-Transfer-Encoding,Mime-Version"},
	}
	familyColumns = []headed{
		{"F%d", 3, ofParents + "," + ofNearlyOthers},
		{"%4d", 3, ofParents},
		{"%x", 3, ofParents},
		{"<%4d107.1075855378110.JavaMail.evans@thyme>", 3, ofParents + ",Top Message"},
		{"<m%d@example.com>", 3, ofParents},
		{"%x@mail.example.com", 3, ofParents},
		{"msg%d@corp.com", 3, ofParents + ",Top Email"},
		{"a%d.x@corp.com", 3, "Host ID,Container,Bundle,Top Message"},
		{"mail%d.msg", 3, ofParents + ",Attached To,Attachment Source,Attachment Of,Parent File"},
		{"ABC.DEF.%4d", 3, "Attachments"},
		{"Project Files%w.zip", 3, ofParents},
		{"Re: invoice %d", 3, ofParents},
		{"ABC %4d", 3, ofParents},
		{"REL%4d", 3, "Attachment Document IDs,Conversation Family,Container ID,ATTACHID,ATTACH_ID,ChildDocId,CHILD_BATES,ENDATTACH,GRPID"},
	}
)

func (h headed) each(t *testing.T, expect func(t *testing.T, path, heading string)) {
	for heading := range strings.SplitSeq(h.headings, ",") {
		t.Run(heading+"/"+h.value, func(t *testing.T) {
			csv := "id,text," + heading + "\n"
			for i := range 90 {
				csv += fmt.Sprintf("C%d,%s,%s\n", i, strings.Repeat(sentence, 3), cellOf(h.value, i/h.rows))
			}
			expect(t, loadFile(t, csv), heading)
		})
	}
}

func TestTheOrdinaryColumnsOfExportsAreRead(t *testing.T) {
	for _, column := range ordinaryColumns {
		column.each(t, func(t *testing.T, path, _ string) {
			if in := scan(t, path, Options{}); in.Documents != 90 || in.Families != 0 {
				t.Errorf("%d documents and %d families", in.Documents, in.Families)
			}
		})
	}
}

func TestFamiliesUnderAnyOtherHeadingAreRefused(t *testing.T) {
	for _, column := range familyColumns {
		column.each(t, func(t *testing.T, path, heading string) {
			expectError(t, path, Options{}, fmt.Sprintf("--family-column %q", heading))
		})
	}
}

func TestTheFamilyColumnsOfExportsAreUsed(t *testing.T) {
	known := headed{"REL%4d", 3, "Family Group,Group Identifier,Parent Document ID,BEGATTACH,Production::Begin Attachment,ATTACHRANGE,PARENT_BATES,GROUPID,FAMILYID,ParentDocId"}
	known.each(t, func(t *testing.T, path, _ string) {
		if in := scan(t, path, Options{}); in.Families != 30 {
			t.Errorf("%d families", in.Families)
		}
	})
}
