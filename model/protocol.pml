/*
 * Model of the save, delete and reclaim protocol in docs/architecture.md, for one fingerprint.
 *
 * A shard is one atomic state machine (Raft is assumed correct). A sent command may be applied
 * at any later time, any number of times, or never: this covers loss, retry, failover and a
 * crashed coordinator. Resolvers and Reclaim run with no delay, so no result depends on timing.
 * Not modeled: replica repair and trimming, shard splits, reads, client idempotency keys.
 *
 * Each -D switch removes one rule; ./check expects a counterexample for each.
 */
#ifndef SAVES
#define SAVES 2
#endif
#define PATHS 2
#define MAX_EPOCH 1

#define NONE 0
#define PENDING 1
#define CONFIRMED 2
#define OK 1
#define REJECTED 2
#define NIL 255

typedef Save {
	bit started, is_upload, path, epoch;
	byte blob, ref;                    /* NONE, PENDING or CONFIRMED */
	byte index_result, link_result;    /* recorded results, pruned below the floor */
	bit ref_acked, link_sent;          /* coordinator state */
	bit link_rejected, commit_lost;    /* definite results seen by the coordinator */
	bit ref_found, ref_fenced;         /* ResolveRefs replies in flight */
	bit blob_found, blob_fenced;       /* ResolveBlobs replies in flight */
	bit release_queued, delete_queued; /* outbox rows */
}

Save save[SAVES];
byte epoch, index_floor, namespace_floor, ref_count;
byte canonical = NIL;   /* the save whose blob the index entry lists */
byte link[PATHS] = NIL; /* the save whose ref each path holds */

#define S save[i]
#define IS_LINKED (link[S.path] == i)

#ifdef NO_INDEX_FLOOR
#define INDEX_ACCEPTS true
#else
#define INDEX_ACCEPTS (S.epoch >= index_floor)
#endif
#ifdef NO_NAMESPACE_FLOOR
#define NAMESPACE_ACCEPTS true
#else
#define NAMESPACE_ACCEPTS (S.epoch >= namespace_floor)
#endif
#ifdef NO_INDEX_RESULTS
#define INDEX_IS_NEW true
#else
#define INDEX_IS_NEW (S.index_result == NONE || S.epoch < index_floor)
#endif
#if defined(NO_LINK_RESULTS)
#define LINK_IS_NEW (!IS_LINKED)
#elif defined(NO_REJECTION_RESULTS)
#define LINK_IS_NEW (S.link_result != OK || S.epoch < namespace_floor)
#else
#define LINK_IS_NEW (S.link_result == NONE || S.epoch < namespace_floor)
#endif

inline add_ref() {
	if :: S.ref == NONE -> S.ref = PENDING; ref_count++ :: else fi;
	S.index_result = OK; S.ref_acked = 1
}

inline release_ref() {
	if :: S.ref != NONE -> S.ref = NONE; ref_count-- :: else fi
}

#define remove_link(p) \
	if :: link[p] != NIL -> save[link[p]].release_queued = 1; link[p] = NIL :: else fi

inline raise_floor(floor) {
	if :: floor <= S.epoch -> floor = S.epoch + 1 :: else fi
}

active [SAVES] proctype run_save() {
	byte i = _pid;
	atomic {
		if :: S.path = 0 :: i > 0 -> S.path = 1 fi;
		if :: S.is_upload = 1; S.blob = PENDING :: skip fi;
		S.epoch = epoch; S.started = 1
	}
end:	do
	/* index: AddRef and Commit */
	:: d_step { !S.is_upload && INDEX_ACCEPTS && INDEX_IS_NEW ->
		if :: canonical != NIL -> add_ref() :: else -> S.index_result = REJECTED fi }
	:: d_step { S.is_upload && INDEX_ACCEPTS && INDEX_IS_NEW ->
		if :: canonical == NIL || canonical == i -> canonical = i :: else -> S.commit_lost = 1 fi;
		add_ref() }
	/* coordinator */
#ifdef LINK_BEFORE_REF
	:: d_step { !S.link_sent -> S.link_sent = 1 }
#else
	:: d_step { S.ref_acked && !S.link_sent -> S.link_sent = 1 }
#endif
#ifdef RELEASE_ON_TIMEOUT
	:: d_step { S.link_sent -> release_ref() }
#else
	:: d_step { S.link_rejected -> release_ref() }
#endif
	:: d_step { S.commit_lost -> S.blob = NONE }
	/* namespace: Link succeeds, or its precondition fails */
	:: d_step { S.link_sent && NAMESPACE_ACCEPTS && LINK_IS_NEW ->
		remove_link(S.path); link[S.path] = i; S.link_result = OK }
	:: d_step { S.link_sent && NAMESPACE_ACCEPTS && LINK_IS_NEW && link[S.path] != NIL ->
		S.link_result = REJECTED; S.link_rejected = 1 }
	/* ref resolver */
	:: d_step { S.ref != NONE ->
		if :: IS_LINKED -> S.ref_found = 1 :: else -> raise_floor(namespace_floor); S.ref_fenced = 1 fi }
	:: d_step { S.ref_found && S.ref == PENDING -> S.ref = CONFIRMED }
	:: d_step { S.ref_fenced -> release_ref() }
	/* blob resolver */
	:: d_step { S.blob != NONE ->
		if :: canonical == i -> S.blob_found = 1 :: else -> raise_floor(index_floor); S.blob_fenced = 1 fi }
	:: d_step { S.blob_found && S.blob == PENDING -> S.blob = CONFIRMED }
	:: d_step { S.blob_fenced -> S.blob = NONE }
	/* outboxes: a row is delivered at least once before it is removed */
	:: d_step { S.release_queued -> release_ref() }
	:: d_step { S.release_queued -> release_ref(); S.release_queued = 0 }
	:: d_step { S.delete_queued ->
#ifdef DELETE_BY_FINGERPRINT
		if :: canonical != NIL -> save[canonical].blob = NONE :: else fi;
#endif
		S.blob = NONE; S.delete_queued = 0 }
	/* invariants: no dangling link; no confirmed ref or blob that nothing will remove */
	:: d_step {
		assert(!IS_LINKED || (S.ref != NONE && canonical != NIL && save[canonical].blob != NONE));
		assert(S.ref != CONFIRMED || IS_LINKED || S.release_queued);
		assert(S.blob != CONFIRMED || canonical == i || S.delete_queued) }
	od
}

active proctype run_background() {
	bit reclaim_sent;
end:	do
	:: d_step { epoch < MAX_EPOCH -> epoch++ }
	:: d_step { remove_link(0) }
	:: d_step { remove_link(1) }
	:: d_step { canonical != NIL && ref_count == 0 -> reclaim_sent = 1 }
#ifdef NO_RECLAIM_RECHECK
	:: d_step { reclaim_sent && canonical != NIL ->
#else
	:: d_step { reclaim_sent && canonical != NIL && ref_count == 0 ->
#endif
		save[canonical].delete_queued = 1; canonical = NIL }
	od
}
