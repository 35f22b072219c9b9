"""Actors: classes whose instances live in workers."""

import functools
import os
from collections.abc import Callable
from typing import Any, NoReturn, TypeVar, cast

from hopstep import _context, _core
from hopstep.exceptions import RayActorError

F = TypeVar("F", bound=Callable[..., Any])
_Options = dict[str, Any]
# The class's name, and each method's parameters and options.
_Description = tuple[str, dict[str, tuple[list[tuple[str, Any, bool]], _Options]]]

_AS_FOR_TASKS = {
    "enable_task_events",
    "labels",
    "memory",
    "node",
    "num_cpus",
    "num_gpus",
    "resources",
    "runtime_env",
    "scheduling_strategy",
}
_OWN = {
    "get_if_exists",
    "lifetime",
    "max_concurrency",
    "max_restarts",
    "max_task_retries",
    "name",
    "namespace",
}
_OF_METHODS = {
    "enable_task_events",
    "labels",
    "max_task_retries",
    "name",
    "num_returns",
    "retry_exceptions",
}


class ActorMethod:
    """A method of an actor. `.remote(...)` calls it, and returns at once with a ref."""

    def __init__(
        self, ref: "_core.ObjectRef[Any]", description: _Description, name: str, options: _Options
    ):
        import inspect

        def stand_in() -> None: ...

        self._parts = ref, description, name, options
        parameters, declared = description[1][name]
        stand_in.__signature__ = inspect.Signature(  # type: ignore[attr-defined]
            [
                inspect.Parameter(
                    it, kind, default=None if is_optional else inspect.Parameter.empty
                )
                for it, kind, is_optional in parameters
            ]
        )
        keywords = _of_method(declared | options)
        keywords["name"] = f"{keywords.get('name') or description[0]}.{name}"
        self._method = _core.Method(ref, stand_in, keywords)
        self.remote: Callable[..., Any] = self._method.remote

    def options(self, **options: Any) -> "ActorMethod":
        """The same method with other options."""
        ref, description, name, own = self._parts
        if len(options) != 1 or "labels" not in options:
            return ActorMethod(ref, description, name, own | options)
        labelled = object.__new__(ActorMethod)
        labelled._parts = ref, description, name, own | options
        labelled._method = self._method.with_labels(options)
        labelled.remote = labelled._method.remote
        return labelled

    def __call__(self, *args: object, **kwargs: object) -> NoReturn:
        name = self._parts[2]
        raise TypeError(f"an actor's methods cannot be called directly: use {name}.remote(...)")

    def __reduce__(self) -> tuple[Any, ...]:
        _core.note_handle(self._parts[0])
        return ActorMethod, self._parts


class ActorHandle:
    """Names an actor, and keeps it alive. Its attributes are the actor's methods."""

    # The methods that have been used are kept out of `__dict__`, as they are no change of state.
    __slots__ = ("__weakref__", "_hopstep_description", "_hopstep_methods", "_hopstep_ref")

    def __init__(self, ref: "_core.ObjectRef[Any]", description: _Description) -> None:
        self._hopstep_ref, self._hopstep_description = ref, description
        self._hopstep_methods = _core.Methods()
        _core.note_handle(ref)

    def __getattr__(self, name: str) -> ActorMethod:
        found: ActorMethod | None = self._hopstep_methods.get(name)
        if found is None:
            if name not in self._hopstep_description[1]:
                raise AttributeError(
                    f"the actor {self._hopstep_description[0]} has no method {name!r}"
                )
            found = ActorMethod(self._hopstep_ref, self._hopstep_description, name, {})
            self._hopstep_methods.add(name, found)
        return found

    @property
    def _actor_id(self) -> bytes:
        return self._hopstep_ref.binary()

    def __dir__(self) -> list[str]:
        return list(self._hopstep_description[1])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ActorHandle) and self._actor_id == other._actor_id

    def __hash__(self) -> int:
        return hash(self._hopstep_ref)

    def __repr__(self) -> str:
        return f"Actor({self._hopstep_description[0]}, {self._hopstep_ref.hex()})"

    def __reduce__(self) -> tuple[Any, ...]:
        return ActorHandle, (self._hopstep_ref, self._hopstep_description)

    def __class_getitem__(cls, item: object) -> type:
        return cls


def _forget_methods(holder: object) -> None:
    if type(holder) is ActorHandle:
        holder._hopstep_methods = _core.Methods()


class _ActorClasses(type):
    def __instancecheck__(cls, value: object) -> bool:
        return isinstance(value, type) and "_hopstep_options" in vars(value)


class ActorClass(metaclass=_ActorClasses):
    """An actor's class with some of its options changed."""

    def __init__(self, remote_class: type, options: _Options) -> None:
        _check(options)
        self._class, self._options = remote_class, options

    def options(self, **options: Any) -> "ActorClass":
        return ActorClass(self._class, self._options | options)

    def remote(self, /, *args: Any, **kwargs: Any) -> ActorHandle:
        """Starts an actor, and returns at once, or once it is registered if named or detached."""
        options = {key: value for key, value in self._options.items() if value is not None}
        # A cache would keep a local class for ever, with any handle in its closures.
        prepare = _prepared.__wrapped__ if "<locals>" in self._class.__qualname__ else _prepared
        life, check_arguments, (title, methods) = prepare(self._class)
        check_arguments(None, *args, **kwargs)
        name = options.get("name") and (
            options.get("namespace") or _context.namespace(),
            options["name"],
        )
        if options.get("get_if_exists") and not name:
            raise ValueError("get_if_exists needs a name")
        # A copy may not make it.
        if name and options.get("get_if_exists") and _core.is_confined() and (old := _find(name)):
            return old
        retries = {"max_task_retries": options.get("max_task_retries", 0)}
        description = (
            title,
            {it: (parameters, retries | own) for it, (parameters, own) in methods.items()},
        )
        keywords = {key: options[key] for key in _AS_FOR_TASKS & options.keys()}
        keywords["max_retries"] = options.get("max_restarts", 0)
        concurrency = options.get("max_concurrency")
        manner = options.get("lifetime") == "detached", concurrency and min(concurrency, 1 << 30)
        while True:
            ref = _core.create_actor(life, keywords, name, manner, description, args, kwargs)
            if not name and not manner[0]:
                return ActorHandle(ref, description)
            # Or a handle that is passed on could reach that node before the actor does.
            found = _core.find_actor(name, ref)
            if found or not _was_never_made(ActorHandle(ref, description)):
                break
        if found is None or found[0] == ref:
            return ActorHandle(ref, description)
        if options.get("get_if_exists"):
            return ActorHandle(*found)
        raise ValueError(
            f"the name {options['name']!r} is already taken: use get_actor(), or get_if_exists=True"
        )


def _was_never_made(dead: ActorHandle) -> bool:
    """The actor that had its name has ended since, or the node that was to own it is lost."""
    try:
        _core.get(dead.__ray_ready__.remote())
    except RayActorError as error:
        return str(error).endswith(("another actor has its name", "that lent this handle"))
    return False


def _find(name: tuple[str, str]) -> ActorHandle | None:
    found = _core.find_actor(name)
    # A replay has a default namespace of its own, and sees its original's too.
    original = os.environ.get("HOPSTEP_REPLAYED_CLIENT")
    if not found and original and name[0] == f"{_core.client_id():016x}":
        found = _core.find_actor((original, name[1]))
    if found and _core.is_confined():
        from hopstep._debugged._found_actors import FoundActor

        return FoundActor(name, found[0].binary(), found[1])
    return found and ActorHandle(*found)


def get_actor(name: str, namespace: str | None = None) -> ActorHandle:
    """The live actor of this user's that has the name."""
    namespace = namespace or _context.namespace()
    if found := _find((namespace, name)):
        return found
    raise ValueError(f"Failed to look up actor with name {name!r} in the namespace {namespace!r}")


def kill(actor: ActorHandle, *, no_restart: bool = True) -> None:
    """Ends an actor's process, and returns once no fault can undo that. Its calls fail."""
    if not isinstance(actor, ActorHandle):
        raise ValueError(f"kill() takes an actor's handle, not {actor!r}: for a task, use cancel()")
    _core.kill_actor(actor._hopstep_ref, not no_restart)


def method(**options: Any) -> Callable[[F], F]:
    """Gives a method its own `num_returns`, `max_task_retries` or `retry_exceptions`."""
    _core.check_options(_of_method(options))

    def decorate(function: F) -> F:
        function._hopstep_options = options  # type: ignore[attr-defined]
        return function

    return decorate


def exit_actor() -> NoReturn:
    """Ends the actor whose method calls this. It is not restarted."""
    if not _context.is_actor:
        raise TypeError("exit_actor() works only inside an actor")
    _core.end_actor("it called exit_actor()")
    raise SystemExit(0)


def _refuse_unknown(options: _Options, known: set[str], what: str) -> None:
    for key in sorted(options.keys() - known):
        if options[key] is not None:
            raise ValueError(
                f"hopstep has no option {key!r} for {what}: there are {', '.join(sorted(known))}"
            )


def _of_method(options: _Options) -> _Options:
    _refuse_unknown(options, _OF_METHODS, "a method")
    keywords = {key: options[key] for key in _OF_METHODS & options.keys()}
    return {"max_retries": keywords.pop("max_task_retries", None) or 0, **keywords}


def _check(options: _Options) -> None:
    _refuse_unknown(options, _AS_FOR_TASKS | _OWN, "an actor")
    _core.check_options({key: options[key] for key in _AS_FOR_TASKS & options.keys()})
    for key, least in [("max_restarts", -1), ("max_task_retries", -1), ("max_concurrency", 1)]:
        if (value := options.get(key)) is not None and (
            not isinstance(value, int) or value < least
        ):
            error = ValueError if isinstance(value, int) else TypeError
            raise error(f"{key} must be a whole number of at least {least}, not {value!r}")
    for key in ("name", "namespace"):
        if (value := options.get(key)) is not None and not (
            isinstance(value, str) and 0 < len(value) <= 1024
        ):
            error = ValueError if isinstance(value, str) else TypeError
            raise error(f"{key} must be a string of 1 to 1024 characters, not {value!r}")
    if options.get("lifetime") not in (None, "detached", "non_detached"):
        raise ValueError(
            f'lifetime must be "detached" or "non_detached", not {options["lifetime"]!r}'
        )


@functools.lru_cache(256)
def _prepared(remote_class: type) -> tuple[Any, Callable[..., object], _Description]:
    import inspect

    from hopstep._pickles._annotations import UNEVALUATED

    unevaluated: _Options = UNEVALUATED
    plain: Any = remote_class.__bases__[0]
    methods = {}
    for name, function in inspect.getmembers(
        plain, lambda it: inspect.isfunction(it) or inspect.ismethod(it)
    ):
        found = list(
            inspect.signature(function, follow_wrapped=False, **unevaluated).parameters.values()
        )
        has_self = inspect.isfunction(inspect.getattr_static(plain, name, None))
        if has_self and found and found[0].kind != found[0].VAR_POSITIONAL:
            del found[0]
        parameters = [(it.name, int(it.kind), it.default is not it.empty) for it in found]
        methods[name] = parameters, getattr(function, "_hopstep_options", {})
    methods["__ray_ready__"] = methods["__ray_terminate__"] = [], {}
    methods["__ray_call__"] = [("fn", 0, False), ("args", 2, False), ("kwargs", 4, False)], {}
    check = inspect.signature(plain.__init__, follow_wrapped=False, **unevaluated).bind
    life = _core.life_of(remote_class)
    vars(life)["__wrapped__"] = plain
    return life, check, (plain.__name__, methods)


def _remote(cls: Any, /, *args: Any, **kwargs: Any) -> ActorHandle:
    return _options(cls).remote(*args, **kwargs)


def _options(cls: Any, /, **options: Any) -> ActorClass:
    return ActorClass(cls, cls._hopstep_options | options)


def _refuse_call(cls: type, /, *args: object, **kwargs: object) -> NoReturn:
    raise TypeError(f"actors cannot be made directly: use {cls.__name__}.remote(...)")


def _refuse_subclass(cls: type, /, **kwargs: object) -> NoReturn:
    raise TypeError(
        f"{cls.__name__} cannot inherit from an actor's class: inherit from one without @remote"
    )


class _Remote(type):
    """In an actor's process, what is assigned to its class goes to the base, where `self` looks."""

    def __setattr__(cls, name: str, value: object) -> None:
        if cls is _context.actors_class and _is_users(cls, name):
            setattr(cls.__bases__[0], name, value)
        else:
            super().__setattr__(name, value)

    def __delattr__(cls, name: str) -> None:
        if cls is _context.actors_class and _is_users(cls, name):
            delattr(cls.__bases__[0], name)
        else:
            super().__delattr__(name)


@functools.cache
def _metaclass_over(metaclass: type) -> Any:
    return _Remote if metaclass is type else type(metaclass.__name__, (_Remote, metaclass), {})


def _is_users(remote_class: type, name: str) -> bool:
    # A class that 0.7.0 saved has no such list.
    own = vars(remote_class).get("_hopstep_own", [name])
    return name not in own and not name.startswith("__")


def _plain_class(remote_class: type) -> type:
    """The class of this process's instance, with all that has been assigned to `remote_class`."""
    plain = remote_class.__bases__[0]
    for name in [it for it in vars(remote_class) if _is_users(remote_class, it)]:
        setattr(plain, name, vars(remote_class)[name])
        delattr(remote_class, name)
    _context.actors_class = remote_class
    return plain


def _remote_class(plain: type, options: _Options) -> type:
    """What `@remote` makes of a class. It is a subclass, so that it travels as any class does."""
    _check(options)
    members = {
        "__doc__": plain.__doc__,
        "__init_subclass__": classmethod(_refuse_subclass),
        "__module__": plain.__module__,
        "__new__": _refuse_call,
        "__qualname__": plain.__qualname__,
        "__ray_actor_class__": plain,
        "_hopstep_options": options,
        "options": classmethod(_options),
        "remote": classmethod(_remote),
    }
    made: Any = _metaclass_over(type(plain))(plain.__name__, (plain,), members)
    made._hopstep_own = frozenset([*vars(made), "_hopstep_own"])
    return cast(type, made)
