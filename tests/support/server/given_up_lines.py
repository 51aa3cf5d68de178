"""Shared helpers for the tests of given up lines."""

from polefuse.admin.lost_changes import choose_restore_revision


def restore_configuration(base, elapsed_frames):
    return base.seal_restore(choose_restore_revision(base, base.site.first_frame + elapsed_frames))
