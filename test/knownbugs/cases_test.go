package knownbugs

// knownBugs lists the slowest scripts first.
var knownBugs = []knownBug{
	{script: "api/concurrent_forwarded_reads_starve_each_other.py", dependsOnTiming: true},
	{script: "known/k13_private_key_accepted_as_owner.py"},
	{script: "operations/isolated_founder_image_forks.py"},
	{script: "record/mass_wipe_loses_confirmed_payment.py"},
}
