/*
 * The recovery handshake with incarnations (internal/storage/multiraft: handshake.go, recovery.go and
 * incarnation.go). Run model/check-handshake.
 *
 * One voter has two processes. OLD may run for ever, and never learns that it is superseded. NEW
 * starts at any time on a current or an old copy of its disk. A restored disk is the case in which
 * OLD takes no further step.
 *
 * Raft is reduced to three rounds that each need a quorum: the leader of term 1 replicates one
 * entry, and two candidates campaign in term 2 or 3. The properties are:
 *   - no term has two leaders;
 *   - if the entry commits, every later leader has it;
 *   - after an election, no read finds enough voters that confirm term 1.
 *
 * A request and its response are one step, and only a report can be lost in between. Pre-votes are left
 * to the simulation, and membership changes to TestReportsCoverTheCommitsAroundAChange.
 *
 * The other voters are interchangeable, so each step ends by sorting them by their states.
 */

#define QUORUM (VOTERS / 2 + 1)
#define OLD 0
#define NEW VOTERS
#define VOTER_BIT(p) (1 << ((p) % VOTERS))
#define COUNT_BITS(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1) + (s >> 5 & 1))
#define APPEND 0
#define ROUND_COUNT 3

/* The state of each process. */
byte term[VOTERS + 1] = 1;
bool has_voted[VOTERS + 1];
bool has_entry[VOTERS + 1];
bool knows_new[VOTERS + 1];

/* The handshake of NEW. */
mtype = { stopped, awaiting_reports, running };
mtype phase = stopped;
byte reporters;
byte abstain_term;
bool requires_entry;

/* The rounds. responses is the set of voters counted so far, and is empty once a round has ended. */
byte owner[ROUND_COUNT];
byte round_term[ROUND_COUNT];
byte responses[ROUND_COUNT];

/* The history that the properties refer to. */
byte elected_terms;
bool is_committed;
bool has_leader_without_entry;

hidden byte witness, count_with_old, count_with_new;

#define IS_RUNNING(p) (p != NEW || phase == running)

#ifdef NO_REFUSAL
#define REFUSES(p, sender) false
#else
#define REFUSES(p, sender) (sender == OLD && knows_new[p])
#endif

#ifdef NO_ABSTENTION
#define ABSTAINS(p, t) false
#else
#define ABSTAINS(p, t) (p == NEW && t <= abstain_term)
#endif

#ifdef NO_REQUIRED_LOG
#define REQUIRES_ENTRY(p) has_entry[p]
#else
#define REQUIRES_ENTRY(p) (has_entry[p] || p == NEW && requires_entry)
#endif

#ifdef NO_CRASH_VECTOR
#define ANNOUNCES_NEW(p) (p == NEW)
#else
#define ANNOUNCES_NEW(p) knows_new[p]
#endif

#if defined(KEEP_ACKNOWLEDGEMENT)
#define DISCARDS(r) (r != APPEND)
#elif defined(KEEP_VOTE)
#define DISCARDS(r) (r == APPEND)
#else
#define DISCARDS(r) true
#endif

#ifdef WRONG_NODE_IS_LOST
#define REQUIRED_REPORTS (VOTERS - QUORUM) /* another node answers at the address of one voter */
#else
#define REQUIRED_REPORTS (VOTERS - QUORUM + 1)
#endif

#ifdef HALF_CONFIRMS_READ
#define READ_QUORUM (VOTERS - QUORUM + 1) /* this intersects every quorum, but perhaps only in the copied voter */
#else
#define READ_QUORUM QUORUM
#endif

#define GRANTS_VOTE(p, candidate, t) \
	((t > term[p] || !has_voted[p]) && !ABSTAINS(p, t) && (has_entry[candidate] || !REQUIRES_ENTRY(p)))

/* Process q hears of NEW if is_announced, and ends its rounds that have counted OLD. */
inline observe_incarnation(q, is_announced) {
	if
	:: is_announced && q != OLD && !knows_new[q] ->
		knows_new[q] = true;
		for (round_index : 0 .. ROUND_COUNT - 1) {
			if
			:: owner[round_index] == q && (responses[round_index] & VOTER_BIT(OLD)) && DISCARDS(round_index) -> responses[round_index] = 0
			:: else
			fi
		}
	:: else
	fi
}

inline start_round(t) {
	owner[r] = p;
	round_term[r] = t;
	responses[r] = VOTER_BIT(p);
	term[p] = t;
	has_voted[p] = true
}

/* A read counts NEW, or else OLD and only voters whose crash vectors do not expose that. */
inline check_reads() {
	count_with_old = (term[OLD] == 1);
	count_with_new = (term[NEW] == 1 && IS_RUNNING(NEW));
	for (witness : 1 .. VOTERS - 1) {
		count_with_old = count_with_old + (term[witness] == 1 && !knows_new[witness]);
		count_with_new = count_with_new + (term[witness] == 1)
	}
	assert(count_with_old < READ_QUORUM && count_with_new < READ_QUORUM)
}

inline complete_round() {
	responses[r] = 0;
	if
	:: r == APPEND -> is_committed = true
	:: else ->
		assert(!(elected_terms & (1 << round_term[r])));
		elected_terms = elected_terms | (1 << round_term[r]);
		has_leader_without_entry = has_leader_without_entry || !has_entry[owner[r]];
		check_reads()
	fi;
	assert(!(is_committed && has_leader_without_entry))
}

/* Process p acknowledges the entry or votes. The owner applies its crash vector before it counts that. */
inline respond_to_round() {
	observe_incarnation(p, ANNOUNCES_NEW(owner[r]));
	term[p] = round_term[r];
	if
	:: r == APPEND -> has_entry[p] = true
	:: else -> has_voted[p] = true
	fi;
	observe_incarnation(owner[r], ANNOUNCES_NEW(p));
	if
	:: responses[r] != 0 && !REFUSES(owner[r], p) -> responses[r] = responses[r] | VOTER_BIT(p)
	:: else
	fi;
	if
	:: COUNT_BITS(responses[r]) >= QUORUM -> complete_round()
	:: else
	fi
}

inline receive_report() {
	reporters = reporters | VOTER_BIT(p);
	abstain_term = (term[p] > abstain_term -> term[p] : abstain_term);
	requires_entry = requires_entry || has_entry[p]
}

inline finish_handshake() {
	phase = running;
	abstain_term = abstain_term + (COUNT_BITS(reporters) < VOTERS - 1);
	reporters = 0;
	if
	:: abstain_term > term[NEW] -> term[NEW] = abstain_term; has_voted[NEW] = false
	:: else
	fi
}

/* One step of process p, which may concern round r. */
inline take_step() {
	if
	:: round_term[r] == 0 && round_term[r - 1] != 0 && IS_RUNNING(p) ->
		if
		:: term[p] < 2 && GRANTS_VOTE(p, p, 2) -> start_round(2)
		:: term[p] < 3 && GRANTS_VOTE(p, p, 3) -> start_round(3)
		:: else
		fi
	:: responses[r] != 0 && term[owner[r]] == round_term[r] && VOTER_BIT(p) != VOTER_BIT(owner[r]) &&
	   IS_RUNNING(p) && term[p] <= round_term[r] && !REFUSES(p, owner[r]) &&
	   (r == APPEND || GRANTS_VOTE(p, owner[r], round_term[r])) ->
		respond_to_round()
	:: r == 0 && p == NEW && phase == stopped ->
		phase = awaiting_reports;
		knows_new[NEW] = true;
		if
		:: term[NEW] = term[OLD]; has_voted[NEW] = has_voted[OLD]; has_entry[NEW] = has_entry[OLD]
		:: has_entry[NEW] = has_entry[OLD] /* a copy from before its votes */
		:: skip /* a copy from before the entry */
		fi
	:: r == 0 && p != OLD && p != NEW && phase == awaiting_reports && !(reporters & VOTER_BIT(p)) ->
		observe_incarnation(p, true);
		if
		:: receive_report()
		:: skip /* the report is lost */
		fi
	:: r == 0 && p == NEW && COUNT_BITS(reporters) >= REQUIRED_REPORTS -> finish_handshake()
#ifdef VOLATILE_INCARNATION
	:: p != NEW -> knows_new[p] = false /* a restart */
#endif
	:: else
	fi
}

#define IN_ROUND(p, r) ((responses[r] >> (p) & 1) + (owner[r] == (p)))
#define SORT_KEY(p) (((((((term[p] * 2 + has_voted[p]) * 2 + has_entry[p]) * 2 + knows_new[p]) * 2 + \
	(reporters >> (p) & 1)) * 3 + IN_ROUND(p, 0)) * 3 + IN_ROUND(p, 1)) * 3 + IN_ROUND(p, 2))

/* Each of these exchanges voters p and p + 1. */
#define SWAP_ELEMENTS(array) swapped = array[p]; array[p] = array[p + 1]; array[p + 1] = swapped
#define SWAP_BITS(set) set = set ^ ((set >> p ^ set >> (p + 1)) & 1) * (3 << p)
#define SWAP_ID(id) id = (id == p -> p + 1 : (id == p + 1 -> p : id))

/* This also clears the owners of the rounds that have ended, which no step reads. */
inline sort_voters() {
	for (r : 0 .. ROUND_COUNT - 1) {
		owner[r] = (responses[r] == 0 -> OLD : owner[r])
	}
	p = 1;
	do
	:: p == VOTERS - 1 -> break
	:: p < VOTERS - 1 && SORT_KEY(p) > SORT_KEY(p + 1) ->
		SWAP_ELEMENTS(term); SWAP_ELEMENTS(has_voted); SWAP_ELEMENTS(has_entry); SWAP_ELEMENTS(knows_new);
		SWAP_BITS(reporters);
		for (r : 0 .. ROUND_COUNT - 1) {
			SWAP_BITS(responses[r]); SWAP_ID(owner[r])
		}
		p = (p > 1 -> p - 1 : p)
	:: else -> p++
	od
}

init {
	byte p, r, round_index, swapped;
	atomic {
		select (p : OLD .. 1);
		has_entry[p] = true;
		start_round(1)
	}
	do
	:: atomic {
		select (p : OLD .. NEW);
		select (r : 0 .. 2);
		take_step();
		d_step {
			sort_voters();
			p = 0;
			r = 0;
			round_index = 0;
			swapped = 0
		}
	}
	od
}
