package directory

// connect points each component at those that it uses. The literals have no keys, so that the compiler refuses one that lacks any.
func (s *State) connect() {
	s.incarnationUses = incarnationUses{&s.versions}
	s.settingsUses = settingsUses{&s.versions, &s.incarnation}
	s.accountTableUses = accountTableUses{&s.versions, &s.incarnation}
	s.issuerUses = issuerUses{&s.versions, &s.incarnation, &s.accountTable}
	s.machineTableUses = machineTableUses{&s.versions, &s.incarnation, &s.accountTable}
	s.mergeTableUses = mergeTableUses{&s.versions, &s.incarnation, &s.accountTable}
	s.quotaTableUses = quotaTableUses{&s.versions, &s.incarnation, &s.accountTable}
	s.talliesUses = talliesUses{&s.versions, &s.accountTable}
	s.jobTableUses = jobTableUses{&s.versions, &s.incarnation, &s.settings, &s.accountTable}
	s.listTableUses = listTableUses{&s.versions, &s.incarnation, &s.accountTable, &s.jobTable}
	s.tagTableUses = tagTableUses{&s.versions, &s.incarnation, &s.accountTable, &s.mergeTable, &s.jobTable}
	s.standingsUses = standingsUses{&s.versions, &s.incarnation, &s.accountTable, &s.machineTable, &s.mergeTable}
	s.binderUses = binderUses{&s.versions, &s.incarnation, &s.settings, &s.accountTable, &s.tallies, &s.jobTable, &s.listTable}
	s.feederUses = feederUses{&s.versions, &s.incarnation, &s.settings, &s.accountTable, &s.machineTable, &s.mergeTable, &s.jobTable, &s.tagTable}
	s.chroniclerUses = chroniclerUses{&s.versions, &s.settings, &s.accountTable, &s.machineTable, &s.mergeTable, &s.quotaTable, &s.tallies, &s.jobTable, &s.listTable}
	s.inquestsUses = inquestsUses{&s.versions, &s.incarnation, &s.accountTable, &s.mergeTable, &s.jobTable, &s.listTable, &s.tagTable}
	s.doubtsUses = doubtsUses{&s.versions, &s.incarnation, &s.settings, &s.accountTable, &s.mergeTable, &s.jobTable, &s.listTable, &s.chronicler, &s.inquests}
	s.restorerUses = restorerUses{&s.versions, &s.incarnation, &s.settings, &s.accountTable, &s.machineTable, &s.mergeTable, &s.quotaTable, &s.tallies, &s.jobTable, &s.listTable, &s.tagTable, &s.feeder, &s.chronicler, &s.inquests, &s.doubts}
}

type incarnationUses struct {
	*versions
}

type settingsUses struct {
	*versions
	*incarnation
}

type accountTableUses struct {
	*versions
	*incarnation
}

type issuerUses struct {
	*versions
	*incarnation
	*accountTable
}

type machineTableUses struct {
	*versions
	*incarnation
	*accountTable
}

type mergeTableUses struct {
	*versions
	*incarnation
	*accountTable
}

type quotaTableUses struct {
	*versions
	*incarnation
	*accountTable
}

type talliesUses struct {
	*versions
	*accountTable
}

type jobTableUses struct {
	*versions
	*incarnation
	*settings
	*accountTable
}

type listTableUses struct {
	*versions
	*incarnation
	*accountTable
	*jobTable
}

type tagTableUses struct {
	*versions
	*incarnation
	*accountTable
	*mergeTable
	*jobTable
}

type standingsUses struct {
	*versions
	*incarnation
	*accountTable
	*machineTable
	*mergeTable
}

type binderUses struct {
	*versions
	*incarnation
	*settings
	*accountTable
	*tallies
	*jobTable
	*listTable
}

type feederUses struct {
	*versions
	*incarnation
	*settings
	*accountTable
	*machineTable
	*mergeTable
	*jobTable
	*tagTable
}

type chroniclerUses struct {
	*versions
	*settings
	*accountTable
	*machineTable
	*mergeTable
	*quotaTable
	*tallies
	*jobTable
	*listTable
}

type inquestsUses struct {
	*versions
	*incarnation
	*accountTable
	*mergeTable
	*jobTable
	*listTable
	*tagTable
}

type doubtsUses struct {
	*versions
	*incarnation
	*settings
	*accountTable
	*mergeTable
	*jobTable
	*listTable
	*chronicler
	*inquests
}

type restorerUses struct {
	*versions
	*incarnation
	*settings
	*accountTable
	*machineTable
	*mergeTable
	*quotaTable
	*tallies
	*jobTable
	*listTable
	*tagTable
	*feeder
	*chronicler
	*inquests
	*doubts
}
