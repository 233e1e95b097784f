/*
 * Model of the reclamation of trees in journal/tree-reclamation.md.
 *
 * Items are two files and a chain of nodes. The leaf names a member and its own bytes, and each other node the one below:
 *
 *	TOP -> ... -> LEAF -> MEMBER, LEAF_BYTES
 *
 * A save stages any subset of the nodes from the bottom up, links any node, and may stop at any point. A sent command
 * may be applied at any later time, any number of times, or never. Evidence may be used after any delay.
 *
 * link_first.pml checks the following, so they are abstracted here, each in the direction that permits more removals:
 *  - All floors are the watermark. A higher floor in the namespace or a lower one in the index only refuses a step.
 *  - There is no clock. Evidence has any epoch, and a release epoch rises no further than the protocol requires.
 *  - An upload, a Commit and the lookup of a file are one step. Blobs are part of their entry.
 *  - The index applies an acquisition, and the outbox drops it, in one step.
 * A hold without a child list acts as a link. All saves have the same nodes, so a list borrows from one of the same node.
 * Not modeled: probes, splits, audits and forced recovery.
 *
 * No step can be undone, and a save stops once the watermark has passed all epochs, so each fair run ends.
 * Nothing may remain then.
 * Each -D switch removes one rule; ./check-trees expects a counterexample for each.
 */
#ifndef SAVES
#define SAVES 1
#endif
#ifndef LINKS
#define LINKS SAVES /* the saves that may link; the holds of the others are their only roots */
#endif
#ifndef DEPTH
#define DEPTH 2 /* levels of nodes */
#endif
#ifndef STORED
#define STORED 1 /* 1 starts with the whole chain stored and linked */
#endif
#ifndef FILES
#define FILES 2 /* 1 omits LEAF_BYTES */
#endif
#ifndef REPEATS
#define REPEATS 1 /* 0 forgets an applied command, which its result and then the floor refuse forever */
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 1
#endif

#define MEMBER 0
#define LEAF_BYTES 1
#define LEAF FILES
#define ITEMS (FILES + DEPTH)
#define TOP (ITEMS - 1)
#define OWNERS (SAVES + STORED)
#define MAX(a, b) (((a) > (b)) -> (a) : (b))
#define MIN(a, b) (((a) < (b)) -> (a) : (b))

/* The refs of an owner are its link's, one from a child list on each item but TOP, and a hold on each node. */
#define OWNER_REFS (ITEMS + DEPTH)
#define REFS (OWNERS * OWNER_REFS)
#define LINK_REF(owner) ((owner) * OWNER_REFS)
#define CHILD_REF(owner, item) (LINK_REF(owner) + 1 + (item))
#define HOLD_REF(owner, node) (LINK_REF(owner) + ITEMS + (node) - LEAF)
#define OWNER(r) ((r) / OWNER_REFS)
#define IS_LINK(r) ((r) % OWNER_REFS == 0)
#define IS_HOLD(r) ((r) % OWNER_REFS >= ITEMS)
#define IS_ROOT(r) (IS_LINK(r) || IS_HOLD(r))
#define TARGET(r) \
	(IS_LINK(r) -> link_target[OWNER(r)] : (IS_HOLD(r) -> (r) % OWNER_REFS - ITEMS + LEAF : (r) % OWNER_REFS - 1))
#define FIRST_CHILD(node) ((node) == LEAF -> 0 : (node) - 1)
#define IS_CHILD(node, item) (FIRST_CHILD(node) <= (item) && (item) < (node))
#define CONTAINS(ancestor, item) ((ancestor) == (item) || ((ancestor) >= LEAF && (ancestor) > (item)))

typedef Ref {
	/* The Link or Stage command that writes the row. A child's ref uses that of the hold on its parent. */
	unsigned is_command_sent : 1, has_command_result : 1;
	unsigned epoch : 2;          /* of that command, and of the acquisition */
	unsigned has_row : 1;        /* the link or the hold is in the namespace, or a child list uses the ref */
	unsigned logged_epoch : 2;   /* the highest epoch that a read of the row has returned */
	unsigned is_acquire_queued : 1, is_release_queued : 1;
	unsigned is_acquire_sent : 1, has_acquire_result : 1;
	unsigned is_in_index : 1;
	unsigned may_borrow : 1;     /* the Stage of this hold is in the group of the other child lists */
	unsigned user_of : 2;        /* 1 + the owner of the ref that the child list uses for this child, or 0 */
	unsigned is_drop_queued : 1; /* in the index, for the child list that was staged with this hold */
}

/* The entry of a file, or the subtree entry of a node. */
typedef Entry {
	unsigned exists : 1, release_epoch : 2;
	unsigned list : 2; /* 1 + the owner of the registered child list, or 0 */
	unsigned ref_count : 4;
}

/* A save needs evidence for child next, to stage node or to link child. */
typedef Save {
	unsigned is_running : 1, node : 3, child : 3, lowest_epoch : 2;
}

Save save[SAVES];
Ref ref[REFS];
Entry entry[ITEMS];
byte link_target[OWNERS];
bit is_started, is_closed[OWNERS];
byte watermark;
hidden byte j, k, target, lender, is_found;
hidden byte is_lost, is_leaked, is_stalled; /* ./check-trees tells the assertions apart by these names */

#define HAS_FILES (entry[MEMBER].exists && entry[FILES - 1].exists)

#ifdef NO_NAMESPACE_FLOOR
#define NAMESPACE_FLOOR 0
#else
#define NAMESPACE_FLOOR watermark
#endif
#ifdef NO_INDEX_FLOOR
#define INDEX_FLOOR 0
#else
#define INDEX_FLOOR watermark
#endif

/* Safety: the files of every linked or held tree exist. */
inline check_roots() {
	for (k : 0 .. REFS - 1) { is_lost = IS_ROOT(k) && ref[k].has_row && !HAS_FILES; assert(!is_lost) }
	skip
}

/* Prunes the results below the floor, and resets what no step can read again, so that equivalent states are equal. */
inline prune_state() {
	for (k : 0 .. SAVES - 1) {
		if
		:: !save[k].is_running || (k >= LINKS && save[k].node > TOP) ||
			save[k].lowest_epoch < NAMESPACE_FLOOR || watermark > MAX_EPOCH ->
			save[k].is_running = 0; save[k].node = 0; save[k].child = 0; save[k].lowest_epoch = 0
		:: else
		fi
	}
	for (k : 0 .. REFS - 1) {
#if !REPEATS
		if :: ref[k].has_command_result -> ref[k].has_command_result = 0; ref[k].is_command_sent = 0 :: else fi;
		if :: ref[k].has_acquire_result -> ref[k].has_acquire_result = 0; ref[k].is_acquire_sent = 0 :: else fi;
#endif
		if :: ref[k].epoch < watermark -> ref[k].has_command_result = 0; ref[k].has_acquire_result = 0 :: else fi;
		if :: ref[k].epoch < NAMESPACE_FLOOR -> ref[k].is_command_sent = 0 :: else fi;
		if :: ref[k].epoch < INDEX_FLOOR && !ref[k].is_acquire_queued -> ref[k].is_acquire_sent = 0 :: else fi;
#ifndef STAGE_AFTER_CLOSE
		if :: IS_HOLD(k) && is_closed[OWNER(k)] -> ref[k].is_command_sent = 0; ref[k].has_command_result = 0 :: else fi;
#endif
		if :: !ref[k].is_command_sent || ref[k].has_command_result -> ref[k].may_borrow = 0 :: else fi;
		if :: !ref[k].is_command_sent && !ref[k].is_acquire_sent -> ref[k].epoch = 0 :: else fi;
		if :: ref[k].logged_epoch < watermark -> ref[k].logged_epoch = 0 :: else fi;
		if
		:: IS_LINK(k) && !ref[k].is_command_sent && !ref[k].is_acquire_sent && !ref[k].has_row && !ref[k].is_release_queued &&
			!ref[k].is_in_index -> link_target[OWNER(k)] = 0
		:: else
		fi
	}
	for (k : 0 .. ITEMS - 1) {
		if :: entry[k].release_epoch < watermark -> entry[k].release_epoch = 0 :: else fi
	}
	skip
}

inline insert_row(row, row_epoch) {
	ref[row].has_row = 1; ref[row].epoch = row_epoch; ref[row].is_acquire_queued = 1; ref[row].is_acquire_sent = 1
}

inline remove_row(row) {
	if :: ref[row].has_row -> ref[row].has_row = 0; ref[row].is_release_queued = 1 :: else fi
}

#ifdef BORROW_RELEASED_REF
#define CAN_LEND(owner, item) ref[CHILD_REF(owner, item)].is_in_index
#else
#define CAN_LEND(owner, item) (ref[CHILD_REF(owner, item)].has_row && !ref[CHILD_REF(owner, item)].is_acquire_queued)
#endif

/* Gives a child list a ref on item. A node's own bytes are never borrowed, so a list may have both kinds. */
inline insert_child(hold, item) {
	lender = OWNER(hold);
	for (k : 0 .. OWNERS - 1) {
		if
		:: ref[hold].may_borrow && item == FIRST_CHILD(target) && k != OWNER(hold) && CAN_LEND(k, item) -> lender = k
		:: else
		fi
	}
	ref[CHILD_REF(OWNER(hold), item)].user_of = 1 + lender;
	if :: lender == OWNER(hold) -> insert_row(CHILD_REF(lender, item), ref[hold].epoch) :: else fi
}

#define USES(owner, item, lender) (ref[CHILD_REF((owner) % OWNERS, item)].user_of == 1 + (lender))

/* Removes the child list of owner for target, and releases the refs that no other list uses. */
inline remove_list(owner) {
	for (k : 0 .. TOP - 1) {
		if
		:: IS_CHILD(target, k) && ref[CHILD_REF(owner, k)].user_of != 0 ->
			lender = ref[CHILD_REF(owner, k)].user_of - 1; ref[CHILD_REF(owner, k)].user_of = 0;
			if
#if defined(DROP_IGNORES_BORROWERS)
			:: lender == (owner) ->
#elif defined(DROP_KEEPS_BORROWED)
			:: lender == (owner) && !USES(0, k, lender) && !USES(1, k, lender) && !USES(2, k, lender) ->
#else
			:: !USES(0, k, lender) && !USES(1, k, lender) && !USES(2, k, lender) ->
#endif
				remove_row(CHILD_REF(lender, k))
			:: else
			fi
		:: else
		fi
	}
	skip
}

#define HAS_QUEUED_CHILD(hold) \
	(ref[CHILD_REF(OWNER(hold), FIRST_CHILD(TARGET(hold)))].is_acquire_queued || \
	 ref[CHILD_REF(OWNER(hold), TARGET(hold) - 1)].is_acquire_queued)
#define R ref[r]
#define E entry[TARGET(r)]

/* The steps of the shards for one ref. */
active [REFS] proctype run_ref() {
#define r _pid
end:	do
	/* namespace: Link or Stage */
	:: d_step { R.is_command_sent && !R.has_command_result && R.epoch >= NAMESPACE_FLOOR ->
		R.has_command_result = 1;
#if defined(NO_NAMESPACE_RESULTS)
		if :: R.is_in_index -> R.is_command_sent = 0 :: else -> R.has_command_result = 0 fi; /* bounds the repetitions */
#endif
		if
		:: IS_LINK(r) -> insert_row(r, R.epoch)
#ifdef STAGE_AFTER_CLOSE
		:: IS_HOLD(r) ->
#else
		:: IS_HOLD(r) && !is_closed[OWNER(r)] ->
#endif
			insert_row(r, R.epoch); target = TARGET(r);
			for (j : 0 .. TOP - 1) { if :: IS_CHILD(target, j) -> insert_child(r, j) :: else fi }
		:: else
		fi;
		check_roots(); prune_state() }
	/* namespace: Unlink. An overwrite is an Unlink and a Link without a step between them. */
	:: d_step { IS_LINK(r) && R.has_row -> remove_row(r) }
	/* index: Acquire or AcquireSubtree. That of a hold registers its child list, after the list's own acquisitions. */
#ifdef REGISTER_BEFORE_CHILDREN
	:: d_step { R.is_acquire_sent && !R.has_acquire_result && R.epoch >= INDEX_FLOOR ->
#else
	:: d_step { R.is_acquire_sent && !R.has_acquire_result && R.epoch >= INDEX_FLOOR &&
		!(IS_HOLD(r) && HAS_QUEUED_CHILD(r)) ->
#endif
		R.has_acquire_result = 1;
#if defined(NO_INDEX_FLOOR)
		if :: R.epoch < watermark -> R.is_acquire_sent = 0 :: else fi; /* one late repetition suffices */
#endif
		R.is_acquire_queued = 0;
#ifdef ACQUIRE_NEEDS_LIST
		if :: TARGET(r) >= LEAF && (IS_HOLD(r) || E.exists) -> E.exists = 1 :: else fi;
#else
		if :: TARGET(r) >= LEAF -> E.exists = 1 :: else fi;
#endif
		if :: E.exists && !R.is_in_index -> R.is_in_index = 1; E.ref_count++ :: else fi;
		if
		:: IS_HOLD(r) && E.list == 0 -> E.list = 1 + OWNER(r)
#if defined(DROP_BOTH_LISTS)
		:: IS_HOLD(r) && E.list != 0 -> R.is_drop_queued = 1; ref[HOLD_REF(E.list - 1, TARGET(r))].is_drop_queued = 1
#elif !defined(KEEP_SURPLUS_LIST)
		:: IS_HOLD(r) && E.list != 0 && E.list != 1 + OWNER(r) -> R.is_drop_queued = 1
#endif
		:: else
		fi;
		prune_state() }
	/* index: Release or ReleaseSubtree. A repetition finds no ref. Only a root's release raises the release epoch. */
#ifdef RELEASE_BEFORE_ACQUIRE
	:: d_step { R.is_release_queued ->
#else
	:: d_step { R.is_release_queued && !R.is_acquire_queued ->
#endif
		R.is_release_queued = 0;
		if
		:: R.is_in_index ->
			R.is_in_index = 0; E.ref_count--;
#ifdef NO_INDEX_RESULTS
			R.has_acquire_result = 0;
#endif
			if
#if defined(LINK_RELEASE_KEEPS_EPOCH)
			:: IS_HOLD(r) ->
#elif defined(HOLD_RELEASE_KEEPS_EPOCH)
			:: IS_LINK(r) ->
#elif defined(ONLY_LAST_RELEASE_RAISES)
			:: IS_ROOT(r) && E.ref_count == 0 ->
#else
			:: IS_ROOT(r) ->
#endif
				E.release_epoch = MAX(E.release_epoch, R.logged_epoch)
			:: else
			fi
		:: else
		fi;
		R.logged_epoch = 0; prune_state() }
	/* namespace: DropList, by the list's ID. A repetition finds no list. */
	:: d_step { R.is_drop_queued ->
		R.is_drop_queued = 0; target = TARGET(r);
#ifdef DROP_BY_FINGERPRINT
		for (j : 0 .. OWNERS - 1) { remove_list(j) }
		skip
#else
		remove_list(OWNER(r))
#endif
		}
	od
#undef r
}

/* index: Reclaim or ReclaimSubtree */
active [ITEMS] proctype run_entry() {
#define item (_pid - REFS)
#if defined(RECLAIM_IGNORES_REFS)
#define IS_GARBAGE ((item >= LEAF || entry[item].ref_count == 0) && entry[item].release_epoch < watermark)
#elif defined(RECLAIM_ABOVE_FLOOR)
#define IS_GARBAGE (entry[item].ref_count == 0 && (item >= LEAF || entry[item].release_epoch < watermark))
#else
#define IS_GARBAGE (entry[item].ref_count == 0 && entry[item].release_epoch < watermark)
#endif
end:	do
	:: d_step { entry[item].exists && IS_GARBAGE ->
#ifndef RECLAIM_KEEPS_LIST
		if :: entry[item].list != 0 -> ref[HOLD_REF(entry[item].list - 1, item)].is_drop_queued = 1 :: else fi;
#endif
		entry[item].exists = 0; entry[item].list = 0; entry[item].release_epoch = 0;
		check_roots() }
	od
#undef item
}

#define S save[owner]

#if defined(LOOKUP_USES_FILE_ENTRY)
#define IS_FOUND(node) (entry[node].list != 0 || ((node) == LEAF && entry[LEAF_BYTES].exists))
#else
#define IS_FOUND(node) (entry[node].list != 0)
#endif
#ifdef LIST_IS_EVIDENCE
#define IS_EVIDENCE(r) ref[r].has_row
#else
#define IS_EVIDENCE(r) (IS_ROOT(r) && ref[r].has_row)
#endif

/* Asks source for evidence that S.child exists until the watermark has passed epoch. */
inline obtain_evidence() {
	is_found = 1;
	if
	/* an upload or a lookup of a file */
	:: source < LEAF && source == S.child ->
		entry[source].exists = 1; entry[source].release_epoch = MAX(entry[source].release_epoch, epoch)
	/* RenewSubtree, of the child or of a node above it */
	:: source >= LEAF && source < ITEMS && CONTAINS(source, S.child) && IS_FOUND(source) ->
#ifdef LOOKUP_USES_LOGGED_EPOCH
		if
		:: entry[source].ref_count == 0 -> entry[source].release_epoch = MAX(entry[source].release_epoch, epoch)
		:: else
		fi
#else
		entry[source].release_epoch = MAX(entry[source].release_epoch, epoch)
#endif
	/* a read of a link or a hold, of the child or of a node above it */
	:: source >= ITEMS && IS_EVIDENCE(source - ITEMS) && CONTAINS(TARGET(source - ITEMS), S.child) ->
		ref[source - ITEMS].logged_epoch = MAX(ref[source - ITEMS].logged_epoch, epoch)
	:: else -> is_found = 0
	fi
}

inline send_command(row) {
	ref[row].is_command_sent = 1; ref[row].epoch = S.lowest_epoch; S.lowest_epoch = MAX_EPOCH
}

/* A coordinator. It abandons its save if it takes no step until the watermark has passed all epochs. */
proctype run_save(byte owner) {
	byte epoch, source;
	bit is_linking, is_borrowing;
end:	do
	:: atomic { S.is_running ->
		select (epoch : 0 .. MAX_EPOCH);
		select (source : 0 .. ITEMS + REFS - 1);
		if
		:: S.node <= TOP
		:: S.node <= TOP -> is_borrowing = 1
		:: S.child >= LEAF && owner < LINKS -> is_linking = 1
		fi;
		d_step {
			obtain_evidence();
			if
			:: is_found ->
#ifdef HIGHEST_EPOCH
				S.lowest_epoch = (S.child == FIRST_CHILD(S.node) -> epoch : MAX(S.lowest_epoch, epoch));
#else
				S.lowest_epoch = MIN(S.lowest_epoch, epoch);
#endif
				if
				:: is_linking -> link_target[owner] = S.child; send_command(LINK_REF(owner)); S.is_running = 0
				:: else ->
					S.child++;
					if
					:: S.child == S.node ->
						send_command(HOLD_REF(owner, S.node)); ref[HOLD_REF(owner, S.node)].may_borrow = is_borrowing; S.node++
					:: else
					fi
				fi
			:: else
			fi;
			epoch = 0; source = 0; is_linking = 0; is_borrowing = 0;
			prune_state() } }
	/* The save reuses the node. */
	:: d_step { S.is_running && S.node <= TOP && S.child == FIRST_CHILD(S.node) ->
		S.child = S.node; S.node++; prune_state() }
	od
}

/* namespace: CloseLease, from the coordinator or at the expiry */
active [SAVES] proctype close_lease() {
#define owner (_pid - REFS - ITEMS)
	d_step { is_started ->
		is_closed[owner] = 1;
#ifndef CLOSE_KEEPS_HOLDS
		for (j : LEAF .. TOP) { remove_row(HOLD_REF(owner, j)) }
#endif
		prune_state() }
#undef owner
}

#if defined(WATERMARK_IGNORES_LISTS)
#define HOLDS_WATERMARK(r) (IS_LINK(r) && ref[r].is_acquire_queued)
#elif defined(WATERMARK_IGNORES_HOLDS)
#define HOLDS_WATERMARK(r) (!IS_HOLD(r) && ref[r].is_acquire_queued)
#else
#define HOLDS_WATERMARK(r) ref[r].is_acquire_queued
#endif

inline store_tree(owner) {
	link_target[owner] = TOP; is_closed[owner] = 1;
	for (j : 0 .. TOP) {
		entry[j].exists = 1; entry[j].ref_count = 1; entry[j].list = (j < LEAF -> 0 : 1 + owner);
		k = (j == TOP -> LINK_REF(owner) : CHILD_REF(owner, j));
		ref[k].has_row = 1; ref[k].is_in_index = 1; ref[k].user_of = (j == TOP -> 0 : 1 + owner)
	}
	skip
}

#define IS_HELD_BY(r) ((r) < REFS && HOLDS_WATERMARK((r) % REFS) && ref[(r) % REFS].epoch <= watermark)
#define IS_HELD_BY_4(r) (IS_HELD_BY(r) || IS_HELD_BY(r + 1) || IS_HELD_BY(r + 2) || IS_HELD_BY(r + 3))
#define IS_WATERMARK_HELD (IS_HELD_BY_4(0) || IS_HELD_BY_4(4) || IS_HELD_BY_4(8) || IS_HELD_BY_4(12) || IS_HELD_BY_4(16))

init {
	atomic {
		assert(REFS <= 20 && OWNERS <= 3 && MAX_EPOCH <= 2); /* the limits of IS_WATERMARK_HELD and of the fields */
#if STORED
		d_step { store_tree(SAVES) };
#endif
		for (j : 0 .. SAVES - 1) {
			save[j].is_running = 1; save[j].node = LEAF; save[j].lowest_epoch = MAX_EPOCH; run run_save(j)
		}
		is_started = 1
	}
	do
	:: d_step { watermark <= MAX_EPOCH && !IS_WATERMARK_HELD -> watermark++; prune_state() }
	:: timeout -> break
	od;
	/* No leak: all links are deleted and all leases closed, and no shard has a step left. */
	atomic {
		is_stalled = watermark <= MAX_EPOCH; assert(!is_stalled);
		for (j : 0 .. TOP) { is_leaked = entry[j].exists; assert(!is_leaked) }
		for (j : 0 .. REFS - 1) {
			is_leaked = ref[j].has_row || ref[j].is_in_index || ref[j].user_of != 0; assert(!is_leaked)
		}
		skip }
}
