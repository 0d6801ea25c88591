package knownbugs

// knownBugs lists the slowest scripts first.
var knownBugs = []knownBug{
	{script: "known/k13_private_key_accepted_as_owner.py"},
	{script: "operations/isolated_founder_image_forks.py"},
	{script: "record/mass_wipe_loses_confirmed_payment.py"},
}
