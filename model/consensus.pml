/*
 * Safety model of two-phase voting, the signing fence and the durability
 * margin for one partition of four members. README.md lists the abstractions.
 *
 * Define one fault:
 *   WIPE=k     members 0 to k-1 restart with empty disks at one instant
 *   ROLLBACK   member 0 restarts from an old disk, so it claims to be intact
 *   BYZANTINE  member 3 signs everything and reveals no position and no lock,
 *              and member 0 restarts with a current disk
 * With STOPPED_CHAIN, no member restarts, and a chain of every batch can stop on any member at any time.
 * Define NO_FENCE, NO_ADOPTION, NO_MARGIN, NO_RECORD or NO_EXCLUSION_RULE to remove a rule, and FORK_ONLY to
 * search for a fork without stopping at the first double vote. LOGGED_ONLY further restricts that
 * search to the heights that a member had logged before the restart. HEIGHTS and ROUNDS
 * (at most 4) bound the search.
 */

#define MEMBERS 4
#define FAULT_LIMIT 1
#define QUORUM 3
#define ALL_MEMBERS 15
/* RELEASE_COUNT is the number of signatures with which a commit certificate or a
 * timeout certificate is used. */
#ifdef NO_MARGIN
#define RELEASE_COUNT QUORUM
#else
#define RELEASE_COUNT 4
#endif

#ifdef BYZANTINE
#define HONEST_COUNT 3
#define BYZANTINE_SET 8
#else
#define HONEST_COUNT 4
#define BYZANTINE_SET 0
#endif
#ifdef WIPE
#define RESTART_COUNT WIPE
#else
#define RESTART_COUNT 1
#endif

/* A position is height * ROUNDS + round. The value of a batch is 1 or 2. */
#define POSITIONS (HEIGHTS * ROUNDS)
#define get_height(encoded) ((encoded) / ROUNDS)
#define get_round(encoded) ((encoded) % ROUNDS)
#define get_bit(member) (1 << (member))
#define count_members(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define count_signers(set) count_members((set) | BYZANTINE_SET)

/* What a member has signed last in its current round. */
#define NOTHING 0
#define PREPARE 1
#define COMMIT 2
#define TIMEOUT 3

#define PASSED 0
#define QUERYING 1
#define WAITING 2
#define ADOPTED 3 /* waiting, with a lock adopted at the fence height */

byte position[MEMBERS];
byte signed_last[MEMBERS];
byte lock[MEMBERS]; /* 1 + the position of the prepare certificate, or 0 */
bool intact[MEMBERS] = true;
byte fence_state[MEMBERS];
byte fence_position[MEMBERS];
/* Per height, the number of rounds that a member reached before its restart. */
byte earlier_rounds[MEMBERS * (HEIGHTS + 1)];
#define get_earlier_rounds(member, encoded) earlier_rounds[get_height(encoded) * MEMBERS + member]
#define was_reached_earlier(member, encoded) (get_round(encoded) < get_earlier_rounds(member, encoded))
bool restarted;
/* The number of batches that a member had logged before its restart, and the highest such number. */
byte recorded_height[MEMBERS];
byte logged_height;

/* Signatures stay in the network for ever, also after their signer restarts. */
byte prepare_signers[POSITIONS * 2];
byte commit_signers[POSITIONS];
byte prepared_value[POSITIONS];
byte certified_value[HEIGHTS];
/* The two values are symmetric, so the first vote at a height is for value 1. */
bool value_used[HEIGHTS];

/* The members on which the chain has stopped and, for each position and value, the prepare
 * signers that did not exclude it. */
byte stopped_members;
#ifdef STOPPED_CHAIN
byte executing_signers[POSITIONS * 2];
#endif

hidden byte entry, other, remaining, lowest, highest, intact_count, has_recorded_batch, unlocked_set;

#define is_running(member) (position[member] < POSITIONS && fence_state[member] != QUERYING)
#define may_vote(member) \
	(position[member] < POSITIONS && (fence_state[member] == PASSED || fence_state[member] == ADOPTED))
#define get_fence_distance(member) (get_height(position[member]) - get_height(fence_position[member]))
#define may_adopt(member) (is_running(member) && fence_state[member] == WAITING && \
	(get_fence_distance(member) == 0 -> position[member] >= fence_position[member] + 2 : get_round(position[member]) >= 1))
/* A member prepares the value of its lock, or of any higher lock. */
#define is_justified(member, value, offset) \
	(get_round(lock[member] - 1) + offset < ROUNDS && prepared_value[lock[member] - 1 + offset] == value)
#define is_locked_in(member, value, round) \
	(round < ROUNDS && prepared_value[get_height(position[member]) * ROUNDS + round] == value)
#define has_lock(member, value) (is_locked_in(member, value, 0) || is_locked_in(member, value, 1) || \
	is_locked_in(member, value, 2) || is_locked_in(member, value, 3))
/* A prepare vote that excludes the chain does not count in round 0, and needs a lock later.
 * A commit vote counts whatever it excludes. */
#ifdef NO_EXCLUSION_RULE
#define may_exclude(member, value) (get_round(position[member]) > 0)
#else
#define may_exclude(member, value) (get_round(position[member]) > 0 && has_lock(member, value))
#endif
#define is_stopped(member) (stopped_members & get_bit(member))
#define may_prepare(member, value) (may_vote(member) && (!is_stopped(member) || may_exclude(member, value)) && \
	signed_last[member] == NOTHING && (lock[member] == 0 || \
	is_justified(member, value, 0) || is_justified(member, value, 1) || is_justified(member, value, 2) || \
	is_justified(member, value, 3)))
/* A timeout certificate may exist as soon as enough members have reached its round. */
#define has_reached(member, encoded) (member >= HONEST_COUNT || position[member] >= encoded || was_reached_earlier(member, encoded))
#define may_end(encoded) \
	(has_reached(0, encoded) + has_reached(1, encoded) + has_reached(2, encoded) + has_reached(3, encoded) >= RELEASE_COUNT)

#ifdef LOGGED_ONLY
#define is_checked(encoded) (get_height(encoded) < logged_height)
/* The restarted members are symmetric, so member 0 is one that has logged a batch. */
#define may_restart (get_height(position[0]) > 0)
/* Round changes before the restart would take the search above 2 GB. */
#define may_change_round restarted
#else
#define is_checked(encoded) true
#define may_restart true
#define may_change_round true
#endif

#ifdef FORK_ONLY
#define may_sign_at(member, encoded) true
#else
/* sign_vote asserts this condition. */
#define may_sign_at(member, encoded) !was_reached_earlier(member, encoded)
#endif

/* Clears signer sets that can no longer form a new certificate, and the record of
 * heights that every member has left. This only merges equivalent states. */
inline discard_unusable_signatures() {
	lowest = POSITIONS;
	for (other : 0 .. HONEST_COUNT - 1) {
		lowest = (position[other] < lowest -> position[other] : lowest)
	}
	for (entry : 0 .. POSITIONS - 1) {
		remaining = 0;
		for (other : 0 .. HONEST_COUNT - 1) {
			remaining = remaining | ((may_sign_at(other, entry) &&
				(position[other] < entry || position[other] == entry && signed_last[other] < COMMIT)) << other)
		}
		commit_signers[entry] =
			(count_signers(commit_signers[entry] | remaining) < RELEASE_COUNT -> 0 : commit_signers[entry]);
		for (other : 0 .. HONEST_COUNT - 1) {
			remaining = remaining & ~((position[other] == entry && signed_last[other] == PREPARE) << other)
		}
		for (other : entry * 2 .. entry * 2 + 1) {
			prepare_signers[other] = (prepared_value[entry] == other - entry * 2 + 1 ||
				count_signers(prepare_signers[other] | remaining) < QUORUM -> 0 : prepare_signers[other])
		}
		prepared_value[entry] = (get_height(entry) < get_height(lowest) -> 0 : prepared_value[entry])
	}
	skip
}

inline sign_vote(member, phase) {
#ifndef FORK_ONLY
	assert(!was_reached_earlier(member, position[member])); /* no double vote */
#endif
	get_earlier_rounds(member, position[member]) = 0;
	signed_last[member] = phase
}

inline send_prepare(member, value) {
	sign_vote(member, PREPARE);
	value_used[get_height(position[member])] = true;
	entry = position[member] * 2 + value - 1;
	prepare_signers[entry] = prepare_signers[entry] | get_bit(member);
#ifdef STOPPED_CHAIN
	executing_signers[entry] = executing_signers[entry] | (is_stopped(member) || has_lock(member, value) -> 0 : get_bit(member));
	remaining = count_signers(prepare_signers[entry]) < QUORUM || has_lock(member, value);
	assert(count_signers(executing_signers[entry]) >= QUORUM || remaining); /* a quorum executed the chain */
#endif
	if
	:: count_signers(prepare_signers[entry]) >= QUORUM && prepared_value[position[member]] != value ->
#ifndef FORK_ONLY
		assert(prepared_value[position[member]] == 0); /* one lock per round */
#endif
		prepared_value[position[member]] = (prepared_value[position[member]] == 0 -> value : 3 - value)
	:: else
	fi;
	discard_unusable_signatures()
}

inline send_commit(member) {
	sign_vote(member, COMMIT);
	entry = position[member];
	lock[member] = entry + 1;
	commit_signers[entry] = commit_signers[entry] | get_bit(member);
	if
	:: count_signers(commit_signers[entry]) >= RELEASE_COUNT ->
		assert(certified_value[get_height(entry)] != 3 - prepared_value[entry] || !is_checked(entry)); /* no fork */
		certified_value[get_height(entry)] = prepared_value[entry];
		commit_signers[entry] = 0
	:: else
	fi;
	discard_unusable_signatures()
}

inline pass_fence(member) {
	fence_state[member] = PASSED;
	fence_position[member] = 0;
	intact[member] = true
}

inline enter_round(member) {
	position[member]++;
	signed_last[member] = NOTHING;
	discard_unusable_signatures()
}

inline enter_height(member) {
	if
	:: member < RESTART_COUNT && !restarted -> get_earlier_rounds(member, position[member]) = get_round(position[member]) + 1
	:: else
	fi;
	position[member] = (get_height(position[member]) + 1) * ROUNDS;
	signed_last[member] = NOTHING;
	lock[member] = 0;
	if
	:: fence_state[member] != PASSED && get_fence_distance(member) >= 2 -> pass_fence(member)
	:: fence_state[member] == ADOPTED && get_fence_distance(member) < 2 -> fence_state[member] = WAITING
	:: else
	fi;
	discard_unusable_signatures()
}

/* Sets intact_count for the members in set, which includes the member that asks. */
inline count_intact(set) {
	intact_count = 0;
	for (other : 0 .. MEMBERS - 1) {
		intact_count = intact_count + ((set & get_bit(other)) && intact[other])
	}
	skip
}

#define is_sufficient(set) (set == ALL_MEMBERS || count_members(set) >= QUORUM && intact_count > FAULT_LIMIT)

/* A member has logged batch_count batches, or is locked on the last of them. */
#define holds_batch(member, batch_count) (get_height(position[member]) >= batch_count || lock[member] != 0 && \
	get_height(lock[member] - 1) == batch_count - 1 && prepared_value[lock[member] - 1] == certified_value[batch_count - 1])

inline establish_fence(member, omitted_set) {
	remaining = ALL_MEMBERS & ~(omitted_set) | get_bit(member);
	count_intact(remaining);
	highest = 0;
	has_recorded_batch = false;
	for (other : 0 .. MEMBERS - 1) {
		highest = ((remaining & get_bit(other)) && position[other] > highest -> position[other] : highest);
		has_recorded_batch = has_recorded_batch || (remaining & get_bit(other)) && holds_batch(other, recorded_height[member])
	}
	if
	:: is_sufficient(remaining) && has_recorded_batch ->
		recorded_height[member] = 0;
		lock[member] = (get_height(highest) == get_height(position[member]) -> lock[member] : 0);
		position[member] = highest;
#ifdef NO_FENCE
		pass_fence(member)
#else
		fence_position[member] = highest;
		fence_state[member] = WAITING
#endif
	:: else
	fi
}

inline adopt_lock(member, omitted_set) {
	/* Members in the previous round time out now. Members in later rounds have. */
	remaining = BYZANTINE_SET;
	for (other : 0 .. HONEST_COUNT - 1) {
		remaining = remaining | ((fence_state[other] != QUERYING &&
			get_height(position[other]) == get_height(position[member]) &&
			position[other] + 1 >= position[member]) << other)
	}
	remaining = remaining & ~(omitted_set) | get_bit(member);
	count_intact(remaining);
	/* A member that is not intact can instead say that it holds no lock, without timing out. */
	unlocked_set = 0;
	for (other : 0 .. HONEST_COUNT - 1) {
		unlocked_set = unlocked_set | ((fence_state[other] != QUERYING && !intact[other] &&
			get_height(position[other]) <= get_height(position[member]) && lock[other] == 0) << other)
	}
	if
	:: is_sufficient((remaining | unlocked_set)) ->
		for (other : 0 .. HONEST_COUNT - 1) {
			signed_last[other] = ((remaining & get_bit(other)) && position[other] < position[member] -> TIMEOUT : signed_last[other])
		}
#ifndef NO_ADOPTION
		for (other : 0 .. MEMBERS - 1) {
			lock[member] = ((remaining & get_bit(other)) && lock[other] > lock[member] -> lock[other] : lock[member])
		}
#endif
		if
		:: get_fence_distance(member) == 1 -> pass_fence(member)
		:: else -> fence_state[member] = ADOPTED
		fi
	:: else
	fi
}

inline restart_members() {
	restarted = true;
	for (other : 0 .. RESTART_COUNT - 1) {
		get_earlier_rounds(other, position[other]) = get_round(position[other]) + 1;
#ifndef NO_RECORD
		recorded_height[other] = get_height(position[other]);
#endif
#ifdef LOGGED_ONLY
		logged_height = (get_height(position[other]) > logged_height -> get_height(position[other]) : logged_height);
#endif
		fence_state[other] = QUERYING;
		signed_last[other] = NOTHING;
#ifndef BYZANTINE
		position[other] = 0;
		lock[other] = 0;
#endif
#ifdef WIPE
		intact[other] = false
#endif
	}
	skip
}

active [HONEST_COUNT] proctype run_member() {
end:
	do
	:: d_step { may_prepare(_pid, 1) -> send_prepare(_pid, 1) }
	:: d_step { may_prepare(_pid, 2) && value_used[get_height(position[_pid])] -> send_prepare(_pid, 2) }
	:: d_step { may_vote(_pid) && signed_last[_pid] < COMMIT && prepared_value[position[_pid]] != 0 &&
		lock[_pid] <= position[_pid] + 1 -> send_commit(_pid) }
	:: d_step { may_change_round && is_running(_pid) && may_end(position[_pid]) &&
		get_round(position[_pid]) < ROUNDS - 1 -> enter_round(_pid) }
	:: d_step { is_running(_pid) && certified_value[get_height(position[_pid])] != 0 -> enter_height(_pid) }
	/* A member never omits itself, so one of the four choices is the full set. */
	:: d_step { fence_state[_pid] == QUERYING -> establish_fence(_pid, 1) }
	:: d_step { fence_state[_pid] == QUERYING -> establish_fence(_pid, 2) }
	:: d_step { fence_state[_pid] == QUERYING -> establish_fence(_pid, 4) }
	:: d_step { fence_state[_pid] == QUERYING -> establish_fence(_pid, 8) }
	:: d_step { may_adopt(_pid) -> adopt_lock(_pid, 1) }
	:: d_step { may_adopt(_pid) -> adopt_lock(_pid, 2) }
	:: d_step { may_adopt(_pid) -> adopt_lock(_pid, 4) }
	:: d_step { may_adopt(_pid) -> adopt_lock(_pid, 8) }
#ifdef STOPPED_CHAIN
	:: d_step { !is_stopped(_pid) -> stopped_members = stopped_members | get_bit(_pid) }
#else
	:: d_step { _pid == 0 && !restarted && may_restart -> restart_members() }
#endif
	od
}
