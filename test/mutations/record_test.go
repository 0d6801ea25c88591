package mutations

import "slices"

// recordChecks names, for some bugs of the other tables, the check of test/record that must also detect it.
var recordChecks = map[string]string{
	"a frozen chain pays":                                "check_execution",
	"a closed chain takes credits":                       "check_execution",
	"held money is spent":                                "check_execution",
	"a resolved hold stays open":                         "check_execution",
	"a declined payment uses its key":                    "check_execution",
	"the outcome log prevents no repetition":             "check_execution",
	"a chain of version 4 continues after a failed save": "check_progress",
	"a node forwards to the host of another validator":   "check_reads",
	"a forwarded stream omits messages":                  "check_(certificates|watches)",
}

// listMutations returns every bug with each test that must detect it.
func listMutations() []mutation {
	all := slices.Concat(mutations, version4Mutations, accountRuleMutations)
	for _, m := range slices.Clone(all) {
		if check, isListed := recordChecks[m.name]; isListed {
			all = append(all, mutation{
				"record of " + m.name, m.substitution, "test/record", "TestRecordedAnswersKeepThePromises", check + `: \d+ VIOLATIONS`,
			})
		}
	}
	return all
}
