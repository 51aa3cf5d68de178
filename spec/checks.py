"""The list of all checks: which model runs with which bounds, and the expected result."""

from typing import NamedTuple

GOAL_PROPERTY = "goal_unreached"


class Check(NamedTuple):
    """One Spin run. Without expected_violation, it must search all states and find no violation."""

    model: str
    name: str
    bounds: str  # preprocessor definitions, separated by spaces
    removed: str | None = None  # a safeguard that is switched off
    goal: str | None = None  # a situation that must be reachable
    expected_violation: str | None = None

    @property
    def identifier(self) -> str:
        return f"{self.model}/{self.name}"


def _remove_each(model: str, bounds: str, violation: str, safeguards: str) -> list[Check]:
    return [
        Check(model, f"without_{name}", bounds, removed=name, expected_violation=violation)
        for name in safeguards.split()
    ]


def _reach_each(model: str, bounds: str, goals: str) -> list[Check]:
    return [
        Check(model, f"reach_{name}", bounds, goal=name, expected_violation=GOAL_PROPERTY)
        for name in goals.split()
    ]


_TWO_BALLOTS = "FRAMES=1 BALLOTS=2"
_THREE_BALLOTS = "FRAMES=1 BALLOTS=3"
_ONE_LOSS = f"{_TWO_BALLOTS} LOSSES=1 RESTARTS=0 CACHE CORRUPTION"
_SHARED_VOTES = f"{_TWO_BALLOTS} SHARED_VOTES"
_BIT_ROT = f"{_TWO_BALLOTS} HISTORY BIT_ROT"
_EXPIRY = f"{_TWO_BALLOTS} HISTORY EXPIRY"
_TWO_FRAMES = "FRAMES=2 BALLOTS=2 RESTARTS=0"
_OLD_FRAME = "TRACKED=OLD_FRAME SEAL_FRAMES=0"
_PLAN_FRAME = "TRACKED=PLAN_FRAME SEAL_FRAMES=1"
_NEW_FRAME = "TRACKED=NEW_FRAME SEAL_FRAMES=1"
_TWO_SEALS = "TRACKED=NO_FRAME SEAL_FRAMES=2 DESTRUCTION"
_JOINT = f"{_NEW_FRAME} JOINT="
_TWO_DESTROYED = f"{_OLD_FRAME} DESTRUCTION SECOND_DESTRUCTION RESTARTS=0"
_SWAPS = "BALLOTS=2 RESTARTS=0 SWAPS="
_RETURNING_DISKS = f"{_SWAPS}4 SERIAL"
_HOST_RECORDS = f"{_SWAPS}3 SERIAL HOST_RECORDS"
_RESTORE = f"{_SWAPS}2 COPIES RESTORE"
_LATE_EPOCH = "FRAMES=5 START=4"
_REPEATED_EPOCH = "FRAMES=4 START=1 REPEAT=5"
_ENDED_EPOCH = "FRAMES=4 START=1 REPEAT=4 LATER_REVISION=3"
_MOVES = f"{_SHARED_VOTES} LOSSES=1 HISTORY CORRUPTION MOVES"
_MOVED_EPOCH = "FRAMES=3 START=3 MOVES"
_ROLLBACKS = "BALLOTS=2 ROLLBACKS=3"
_HELD_VOTES = "BALLOTS=3 ROLLBACKS=1 HELD_VOTES"
_ANY_ORDER = "BALLOTS=2 ROLLBACKS=3 ANY_ORDER RECEIPTS"
_PROOF_EXCHANGE = "BALLOTS=2 ROLLBACKS=1 ANY_ORDER RECEIPTS PROOF_EXCHANGE"
_THREE_BALLOT_ROLLBACKS = "BALLOTS=3 ROLLBACKS=1"

_EXHAUSTIVE_CHECKS = [
    Check("epochs", "new_frame", f"{_NEW_FRAME} DESTRUCTION RESTARTS=1"),
    Check("epochs", "plan_frame", f"{_PLAN_FRAME} DESTRUCTION RESTARTS=1"),
    Check("epochs", "old_frame", f"{_OLD_FRAME} DESTRUCTION"),
    Check("epochs", "two_seals", _TWO_SEALS),
    Check("epochs", "first_round_joint", f"{_JOINT}1 RESTARTS=1"),
    Check("epochs", "second_round_joint", f"{_JOINT}2 RESTARTS=1"),
    Check("epochs", "both_rounds_joint", f"{_JOINT}3 DESTRUCTION RESTARTS=0"),
    Check("epochs", "two_destroyed", _TWO_DESTROYED),
    Check("seals", "mixed_changes", "FRAMES=4"),
    Check("register", "three_ballots", f"{_THREE_BALLOTS} LOSSES=1 RESTARTS=1"),
    Check("register", "consecutive_losses", f"{_TWO_BALLOTS} LOSSES=3 HISTORY CORRUPTION"),
    Check("register", "unsynced_votes", f"{_TWO_BALLOTS} LOSSES=1 UNSYNCED"),
    Check("register", "cache", f"{_TWO_BALLOTS} LOSSES=1 CACHE CORRUPTION"),
    Check("register", "expiry", f"{_EXPIRY} LOSSES=1"),
    Check("register", "two_frames", f"{_TWO_FRAMES} LOSSES=1"),
    Check("register", "shared_votes", f"{_SHARED_VOTES} LOSSES=2 HISTORY CORRUPTION"),
    Check("register", "shared_three_ballots", f"{_THREE_BALLOTS} SHARED_VOTES LOSSES=1 RESTARTS=1"),
    Check("register", "one_loss", _ONE_LOSS),
    Check("register", "worker_moves", _MOVES),
    Check("register", "bit_rot", f"{_THREE_BALLOTS} HISTORY BIT_ROT LOSSES=0 RESTARTS=2"),
    Check("register", "bit_rot_and_loss", f"{_BIT_ROT} LOSSES=1"),
    Check("losses", "returning_disks", _RETURNING_DISKS),
    Check("losses", "host_records", _HOST_RECORDS),
    Check("losses", "restore", _RESTORE),
    Check("witnesses", "power_failures", "BALLOTS=3 ROLLBACKS=0"),
    Check("witnesses", "two_ballots", _ROLLBACKS),
    Check("witnesses", "three_ballots", _THREE_BALLOT_ROLLBACKS),
    Check("witnesses", "two_rollbacks", "BALLOTS=3 ROLLBACKS=2 RESTARTS=0"),
    Check("witnesses", "held_votes", _HELD_VOTES),
    Check("witnesses", "any_order", _ANY_ORDER),
    Check("witnesses", "proof_exchange", _PROOF_EXCHANGE),
    Check("settings", "late_epoch", _LATE_EPOCH),
    Check("settings", "repeated_epoch", _REPEATED_EPOCH),
    Check("settings", "ended_epoch", _ENDED_EPOCH),
    Check("settings", "worker_move", _MOVED_EPOCH),
    Check("handoff", "restore", ""),
    Check("bootstrap", "two_revisions", ""),
    Check("bootstrap", "two_new_members", "TWO_NEW_MEMBERS"),
    Check("clocks", "one_wrong_clock", ""),
    Check("clocks", "running_group", "RUNNING_GROUP"),
]

# The bounds of each removal lie within those of an exhaustive check, so the removal is the only
# cause of its counterexample.
_REMOVAL_CHECKS = [
    *_remove_each(
        "register",
        _ONE_LOSS,
        "one_result",
        "owner_proposes_once reject_lower_ballot fence fenced_quorum fresh_report proposer_reports "
        "clock_bound no_early_vote no_vote_after_decision",
    ),
    *_remove_each(
        "register",
        _ONE_LOSS,
        "saved_result",
        "sync_before_reply vote_retention read_decided_only commit_ballot",
    ),
    *_remove_each(
        "register",
        f"{_SHARED_VOTES} LOSSES=1",
        "one_result",
        "shared_vote_incarnation shared_vote_unfenced",
    ),
    *_remove_each(
        "register", f"{_SHARED_VOTES} LOSSES=2 HISTORY", "one_result", "shared_vote_proposer"
    ),
    *_remove_each("register", _ONE_LOSS, "single_grant", "grant_decided_only"),
    *_remove_each(
        "register",
        f"{_THREE_BALLOTS} LOSSES=0 RESTARTS=1",
        "one_result",
        "owner_incarnation incarnation_in_ballot adopt_highest_ballot",
    ),
    *_remove_each(
        "register", f"{_TWO_BALLOTS} LOSSES=2 RESTARTS=0 HISTORY", "one_result", "round_timeout"
    ),
    *_remove_each(
        "register",
        f"{_BIT_ROT} LOSSES=0 RESTARTS=2",
        "one_result",
        "damaged_own_rounds_only damaged_in_manifest",
    ),
    *_remove_each(
        "register",
        f"{_THREE_BALLOTS} HISTORY BIT_ROT LOSSES=0 RESTARTS=0",
        "one_result",
        "corrupt_frame_fence",
    ),
    *_remove_each("register", f"{_BIT_ROT} LOSSES=1", "no_new_result", "damaged_adopts_only"),
    *_remove_each(
        "bootstrap",
        "",
        "one_epoch",
        "unanimous_first_decision vote_pins_bootstrap fence_pins_bootstrap first_value_same_epochs",
    ),
    *_remove_each("bootstrap", "TWO_NEW_MEMBERS", "one_epoch", "declared_bootstrap"),
    *_remove_each("register", f"{_TWO_FRAMES} LOSSES=1", "one_result", "range_weight"),
    *_remove_each(
        "register",
        f"{_EXPIRY} LOSSES=0",
        "one_result",
        "no_vote_after_expiry watermark_before_delete",
    ),
    *_remove_each(
        "epochs", f"{_NEW_FRAME} RESTARTS=0", "one_result", "unanimous_seal conclusive_report"
    ),
    *_remove_each(
        "epochs",
        f"{_NEW_FRAME} RESTARTS=0",
        "one_epoch",
        "seal no_seal_after_vote epoch_match epochs_before_values",
    ),
    *_remove_each("epochs", f"{_NEW_FRAME} RESTARTS=1", "one_epoch", "durable_seal"),
    *_remove_each(
        "epochs", _TWO_SEALS, "one_epoch", "single_seal seal_in_newest_epoch unanimous_bootstrap"
    ),
    *_remove_each("epochs", f"{_PLAN_FRAME} RESTARTS=0", "grant_budget", "gate_on_planned_frame"),
    *_remove_each(
        "epochs",
        f"{_OLD_FRAME} RESTARTS=0",
        "one_result",
        "fence_covers_old_epochs implicit_vote_if_destroyed",
    ),
    *_remove_each(
        "epochs",
        f"{_OLD_FRAME} RESTARTS=0",
        "saved_result",
        "retire_after_handoff durable_manifest",
    ),
    *_remove_each(
        "epochs", f"{_OLD_FRAME} DESTRUCTION RESTARTS=0", "one_result", "successor_votes"
    ),
    *_remove_each(
        "losses",
        _RETURNING_DISKS,
        "one_result",
        "uncertain_frames replaced_disk unconfirmed_fence confirmation_held confirmed_fence",
    ),
    *_remove_each("epochs", f"{_JOINT}1 RESTARTS=0", "one_result", "joint_quorum"),
    *_remove_each("epochs", _TWO_DESTROYED, "one_result", "second_destruction_bound"),
    *_remove_each(
        "seals",
        "FRAMES=4",
        "one_epoch",
        "release_by_later_epoch replace_by_later_seal history_checksum",
    ),
    *_remove_each(
        "witnesses",
        _ROLLBACKS,
        "one_result",
        "two_witnesses promise_of_this_process proposer_accepts_first",
    ),
    *_remove_each(
        "witnesses", _PROOF_EXCHANGE, "saved_result", "two_proofs shared_proof proof_retention"
    ),
    *_remove_each("witnesses", _ANY_ORDER, "one_result", "proof_by_witness"),
    *_remove_each("witnesses", _THREE_BALLOT_ROLLBACKS, "one_result", "witnessed_ballots"),
    *_remove_each(
        "witnesses", "BALLOTS=2 ROLLBACKS=0", "saved_result", "proven_values fence_covers_start"
    ),
    *_remove_each(
        "settings",
        _LATE_EPOCH,
        "grant_budget",
        "gate_on_next_owner pause_after_late_epoch pause_after_stale_value pause_from_peers "
        "pause_covers_fence paused_owner",
    ),
    *_remove_each("settings", _REPEATED_EPOCH, "grant_budget", "gate_on_own_frame"),
    *_remove_each("settings", _ENDED_EPOCH, "grant_budget", "pause_after_ended_epoch"),
    *_remove_each(
        "settings",
        _MOVED_EPOCH,
        "grant_budget",
        "pause_covers_bound bound_needs_epochs",
    ),
    *_remove_each("register", _MOVES, "one_result", "bound_covers_fence bound_covers_votes"),
    *_remove_each("losses", _HOST_RECORDS, "one_result", "host_record"),
    *_remove_each("losses", _RESTORE, "one_result", "restore_in_phase_1"),
    *_remove_each("handoff", "", "saved_result", "abandon_after_reports abandon_after_handoff"),
    *_remove_each("clocks", "RUNNING_GROUP", "fence_covers_votes", "anchored_clock"),
    *_remove_each(
        "clocks",
        "",
        "fence_covers_votes",
        "median_clock two_clocks_to_start vote_when_synchronized latest_clock_in_bound "
        "clock_error_margin",
    ),
]

_GOAL_CHECKS = [
    *_reach_each("register", f"{_SHARED_VOTES} LOSSES=1", "decision_without_proposer"),
    *_reach_each("register", _ONE_LOSS, "owner_decision takeover_decision adopted_decision"),
    *_reach_each("register", _ONE_LOSS, "exact_resume one_peer_resume"),
    *_reach_each("register", f"{_TWO_BALLOTS} LOSSES=2 HISTORY", "disk_rebuilt"),
    *_reach_each("register", f"{_EXPIRY} LOSSES=0", "fenced_decision expired_frame_deleted"),
    *_reach_each("register", f"{_TWO_FRAMES} LOSSES=0", "outage_fill"),
    *_reach_each(
        "epochs", f"{_NEW_FRAME} RESTARTS=0", "decision_by_new_member decision_after_failed_change"
    ),
    *_reach_each("epochs", f"{_OLD_FRAME} DESTRUCTION", "implicit_vote_decision"),
    *_reach_each("epochs", f"{_OLD_FRAME} RESTARTS=0", "disk_loss_after_handoff"),
    *_reach_each("register", f"{_BIT_ROT} LOSSES=0", "damaged_frame_restored"),
    *_reach_each("epochs", f"{_JOINT}1 RESTARTS=0", "joint_decision"),
    *_reach_each("epochs", _TWO_DESTROYED, "lone_survivor_decision"),
    *_reach_each("seals", "FRAMES=4", "hidden_epoch"),
    *_reach_each("bootstrap", "", "old_bootstrap_wins new_bootstrap_wins"),
    *_reach_each("losses", _RETURNING_DISKS, "decision_by_replacements decision_after_return"),
    *_reach_each("losses", _RESTORE, "restored_value lost_value"),
    *_reach_each("witnesses", _ROLLBACKS, "lost_after_rollback value_of_one_disk"),
    *_reach_each("settings", _LATE_EPOCH, "old_settings_after_new new_settings_after_old"),
    *_reach_each("handoff", "", "abandoned_frame returned_result_copied"),
    *_reach_each("clocks", "", "resume_with_wrong_clock"),
]

CHECKS = _EXHAUSTIVE_CHECKS + _REMOVAL_CHECKS + _GOAL_CHECKS
