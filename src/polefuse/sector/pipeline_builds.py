"""Builds the pipeline of a requested layout before the first frame that needs it."""

from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, Final, NamedTuple

from numpy.typing import NDArray

from polefuse.config.site import Intersection
from polefuse.sector.bundles import SectorBundles
from polefuse.sector.outcomes import DecidedOutcomes
from polefuse.sector.pipeline import SectorPipeline
from polefuse.sector.settings import SectorSettings
from polefuse.sector.status import SectorCounters

# A target can arrive before the epoch of the previous one has started.
_MAX_BUILD_COUNT: Final = 2


class PipelineKey(NamedTuple):
    """The settings whose change needs a new pipeline."""

    model_hash: str
    policy: str
    intersections: tuple[Intersection, ...]


class PipelineBuild:
    """One pipeline, which another thread may construct by calling run."""

    def __init__(self, key: PipelineKey, create_pipeline: Callable[[], SectorPipeline]) -> None:
        self.key, self._create_pipeline = key, create_pipeline
        self.pipeline: SectorPipeline | None = None
        self.is_running = self.is_cancelled = False

    def run(self) -> list[NDArray[Any]]:
        """Set pipeline, and return its working arrays. No frame uses that memory meanwhile."""
        try:
            if self.is_cancelled:
                return []
            pipeline = self._create_pipeline()
            arrays, self.pipeline = pipeline.list_working_arrays(), pipeline
            return arrays
        finally:
            self.is_running = False


class PipelineBuilds:
    """A build only saves time: take_pipeline constructs the same pipeline if none has ended."""

    def __init__(
        self, bundles: SectorBundles, outcomes: DecidedOutcomes, counters: SectorCounters
    ) -> None:
        self._bundles, self._outcomes, self._counters = bundles, outcomes, counters
        self._builds = deque[tuple[SectorSettings, PipelineBuild]]()

    @property
    def is_running(self) -> bool:
        return any(build.is_running for _, build in self._builds)

    def get_key(self, settings: SectorSettings) -> PipelineKey:
        """Return the key of the pipeline that settings needs."""
        model_hash = self._bundles.get_model(settings).hash
        return PipelineKey(model_hash, settings.policy, settings.sector.intersections)

    def start_build(self, target: SectorSettings, current: PipelineKey) -> PipelineBuild | None:
        """Return a build that the caller must run, unless target needs no further pipeline."""
        key = self.get_key(target)
        if key == (self._builds[-1][1].key if self._builds else current):
            return None
        if len(self._builds) == _MAX_BUILD_COUNT:
            self._builds.pop()[1].is_cancelled = True
        build = PipelineBuild(key, self._bind_constructor(target))
        build.is_running = True
        self._builds.append((target, build))
        return build

    def take_pipeline(self, settings: SectorSettings) -> SectorPipeline:
        """Return an unused pipeline for settings, and discard the builds that it supersedes."""
        key, pipeline = self.get_key(settings), None
        for target, build in self._remove_builds(settings.revision, key):
            if build.key == key and _list_radios(target) == _list_radios(settings):
                pipeline = build.pipeline
        return pipeline or self._bind_constructor(settings)()

    def _remove_builds(
        self, revision: int, key: PipelineKey
    ) -> Iterator[tuple[SectorSettings, PipelineBuild]]:
        while self._builds:
            target, build = self._builds[0]
            if target.revision > revision and build.key != key:
                return
            build.is_cancelled = True
            yield self._builds.popleft()

    def _bind_constructor(self, settings: SectorSettings) -> Callable[[], SectorPipeline]:
        bundles, outcomes, counters = self._bundles, self._outcomes, self._counters
        layout, model = settings.layout, bundles.get_model(settings)
        return lambda: SectorPipeline(layout, model, settings.policy, outcomes, counters, bundles)


def _list_radios(settings: SectorSettings) -> list[tuple[int, int]]:
    return [(part.sector, part.pole_count) for part in settings.layout.radio_layouts]
