package knownbugs

// knownBugs lists the slowest scripts first.
var knownBugs = []knownBug{
	{script: "record/mass_wipe_loses_confirmed_payment.py"},
}
