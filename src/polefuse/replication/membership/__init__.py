"""Epochs and changes of a replica group.

Bootstrap
---------

Empty disks do not prove that a sector is new, so only `polefuse site bootstrap` starts its history.
The command draws a random history ID and sends it to the three members as a permit, which they hold
only in memory. They start the sector if all three are empty and have the same permit and site file.
Before it sends a permit, the command deletes the sector's file in `admin/bootstrap/`, and without
that file it refuses. A machine whose host record shows a vote or a frame of an earlier history
ignores the permit.

Each site's own certificate authority keeps other sites off its peer links. Every register message
names its sector and history, and a replica drops those of another history.

The links also carry the configuration. Each worker announces its site and access revisions to its
peers every second. One worker of a node that is behind fetches the newer configuration in chunks of
16 KiB, which need no TCP connection to open. The first peer to answer supplies it, and another
takes over after 250 ms without a chunk. Announcements also name the checksums of decided
configurations, including those that the sender has only heard of. A node that has accepted the
proposal with such a checksum adopts it from its own vote, so an announced change survives the only
node that has saved it. A command succeeds only once a majority of the voters uses its change.

The first decision takes all three votes. If the site file changes meanwhile, two revisions may be
bootstrapped. A replica that has voted in one leaves it only for one that has decided a frame.

The history begins at the frame in which the command ran, and earlier frames read as HTTP 404. Even
a second bootstrap from an old copy of `admin/` therefore gives no delivered frame another outcome.
The live stream begins with the first frame captured after the bootstrap, and the few before it
become `outage` abstains.

Epochs
------

Members, budget, retention and layout form an epoch, one for each revision of the site file. The
owner of frame `f` first collects seals: durable promises to cast no ordinary vote that depends on
the new epoch until `f` is decided. It then puts the epoch into the value of `f`, and the epoch
starts at `f + 20`. A value names the owner three frames later, whose plan holds grants up to eleven
frames ahead, so votes depend on the epoch from `f + 6`. A new member copies the history in the
background. A removed member retires once all three members have stored every frame of the earlier
epochs, with each outcome that it holds. A new epoch drops those whose frames have expired on all
its members.

The epoch | Needs the seals of
- Changes the members: All members that are not declared destroyed.
- Keeps them: Two members. The owner waits up to 1 s for the third to get the site file.

A lower budget or retention period applies as soon as the site file has it, without an epoch. So do
bundles and pole poses while a member is down. A centre changes only with an epoch, so that readers
know its first frame.

After restarts, a sealed frame may have no quorum until the third member returns. Later frames are
then decided in joint rounds, with the old settings. These need the proposer's vote, a quorum of the
old members and a quorum of the new ones.

Two members can thus learn an epoch after its start: because they served in joint rounds, or because
one missed it and the other lost its disk. They then propose and accept nothing for 1.2 s, so that
the grants and centres of two epochs never overlap. So does a member that learns a value of theirs.
Those frames are saved as an outage. The frames that they had served keep the old layout, so an
intersection that the epoch adds or removes can be absent from some frames in the middle of its
history. A replay skips those.

The frames from the start of such an epoch to the last one decided without it are stale. Members
keep their ranges with the epochs, and exchange them in heartbeats. A stale frame never ends the
replay of a removed intersection, and no replica states its centres. Nor does any other frame end it
until a peer with the same epochs has reported on the requested frames. A live value names the
revisions that its proposer used, and every replica interprets the outcome and the plan by them.

If a seal arrives late, the next attempt asks for it up to 4 s earlier, so a slow member does not
block the change.
"""
