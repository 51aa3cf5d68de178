/*
 * A change of members, which needs three seals, among changes that keep the members and need two.
 *
 * Two members may not know an epoch of the second kind, so their lists of epochs can differ by more
 * than a suffix. epochs.pml still holds if such an epoch never starts after the change of members,
 * and if no member with an intact disk drops its seal of that change without knowing it.
 *
 * Each of FRAMES frames is an atomic register that may decide either kind. A list of epochs is a bit
 * set of the frames that decided them. Only seals for the old members are modeled.
 */
#include "common.pml"

#define NODES 3
#define NONE 0          /* frames are numbered from 1 */
#define LEAD 2          /* EPOCH_LEAD_FRAMES */
#define KEEPS_MEMBERS 1
#define CHANGES_MEMBERS 2
#define NO_EPOCH 3

mtype = { /* safeguards */
    release_by_later_epoch, replace_by_later_seal, history_checksum
};
mtype = { /* goals */ hidden_epoch };

typedef Replica { byte epochs; byte sealed_frame; byte sealed_kind; byte highest_frame };
typedef Register { byte kind; byte epochs; byte sealing_nodes; byte decision };

Replica replicas[NODES];
Register registers[FRAMES + 1];
byte change_frame;      /* that has decided the change of members */
byte lost_nodes;

#define self replicas[node]
#define slot registers[frame]
#define KNOWS_CHANGE(epochs) (change_frame && ((epochs) & BIT(change_frame)))
#define HAS_EPOCH_FROM(epochs, frame) (((epochs) << LEAD >> (frame)) != 0)
#define COUNT(bits) ((bits >> 1 & 1) + (bits >> 2 & 1) + (bits >> 3 & 1) + (bits >> 4 & 1) \
    + (bits >> 5 & 1))

inline finish_step() {
    /* Acceptor.get_sealed_frame */
    if
    :: HAS_EPOCH_FROM(self.epochs,
            self.sealed_frame + (HAS(release_by_later_epoch) -> LEAD : 1)) ->
        self.sealed_frame = NONE
    :: else
    fi;
    self.sealed_kind = (self.sealed_frame -> self.sealed_kind : NONE);
    for (n : A .. C) {
        CHECK(one_epoch, !change_frame || (lost_nodes & BIT(n)) || KNOWS_CHANGE(replicas[n].epochs)
            || replicas[n].sealed_frame == change_frame)
    };
    for (f : 1 .. FRAMES) {
        CHECK(one_epoch, !change_frame || f <= change_frame
            || registers[f].decision != KEEPS_MEMBERS)
    }
}

inline decide_frame(value) {
    slot.decision = value;
    slot.epochs = (value == NO_EPOCH -> 0 : slot.epochs | BIT(frame));
    slot.kind = NONE;
    slot.sealing_nodes = 0
}

#define MAY_REQUEST (!slot.kind && !slot.decision && !KNOWS_CHANGE(self.epochs) \
    && !HAS_EPOCH_FROM(self.epochs, frame))

proctype member(byte node, frame) {
    do
    :: STEP(MAY_REQUEST -> slot.kind = KEEPS_MEMBERS; slot.epochs = self.epochs)
    :: STEP(MAY_REQUEST -> slot.kind = CHANGES_MEMBERS; slot.epochs = self.epochs)
    :: STEP(
        /* Acceptor.receive_seal */
        slot.kind && !HAS_EPOCH_FROM(self.epochs, frame) && self.highest_frame < frame + LEAD
        && self.epochs == slot.epochs
        && (self.sealed_frame == NONE || (self.sealed_kind == KEEPS_MEMBERS
            && (frame >= self.sealed_frame + LEAD || !HAS(replace_by_later_seal)))) ->
        printf("%c seals frame %d for kind %d\n", NAME(node), frame, slot.kind);
        self.sealed_frame = frame;
        self.sealed_kind = slot.kind;
        slot.sealing_nodes = slot.sealing_nodes | BIT(node)
    )
    :: STEP(
        node == A && !slot.decision ->
        printf("frame %d is decided without an epoch\n", frame);
        decide_frame(NO_EPOCH)
    )
    :: STEP(
        /* Reconfigurer.get_next_epoch */
        node == A && slot.kind == KEEPS_MEMBERS && HAS_TWO_NODES(slot.sealing_nodes) ->
        printf("frame %d decides an epoch that keeps the members\n", frame);
        decide_frame(KEEPS_MEMBERS)
    )
    :: STEP(
        node == A && slot.kind == CHANGES_MEMBERS && slot.sealing_nodes == BIT(NODES) - 1 ->
        printf("frame %d decides the change of members\n", frame);
        CHECK(one_epoch, !change_frame);
        change_frame = frame;
        for (f : 1 .. FRAMES) {
            REACH(hidden_epoch, registers[f].decision == KEEPS_MEMBERS && !(slot.epochs & BIT(f)))
        };
        decide_frame(CHANGES_MEMBERS)
    )
    :: STEP(
        slot.decision && (slot.epochs & ~self.epochs) ->
        printf("%c learns the epochs up to that of frame %d\n", NAME(node), frame);
        self.epochs = self.epochs | slot.epochs
    )
    :: STEP(
        /* EpochList.includes_epochs */
        slot.decision && self.sealed_frame == frame
        && (HAS(history_checksum) -> !(slot.epochs & ~self.epochs)
            : COUNT(slot.epochs) <= COUNT(self.epochs)) ->
        printf("%c learns the outcome of frame %d\n", NAME(node), frame);
        self.sealed_frame = NONE;
        self.highest_frame = MAX(self.highest_frame, frame)
    )
    :: STEP(
        node == A && frame == 1 && !lost_nodes -> /* by symmetry */
        printf("%c restarts with an empty disk\n", NAME(node));
        lost_nodes = BIT(node);
        self.epochs = 0; self.sealed_frame = NONE; self.highest_frame = NONE
    )
    od
}

init {
    byte node, frame;
    atomic {
        for (node : A .. C) {
            for (frame : 1 .. FRAMES) { run member(node, frame) }
        }
    }
}
