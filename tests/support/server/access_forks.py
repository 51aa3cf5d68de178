"""Shared helpers for the tests of access forks."""

from msgspec.structs import replace

from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from tests.support.server.configuration_rounds import SITE


def change_access(store, **fields):
    access = store.configuration.access
    store.adopt_configuration(Configuration(SITE, seal_revision(replace(access, **fields), access)))
    store.save_configuration()
