import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.cli.server_addresses import parse_server_addresses
from polefuse.errors import InputError


def test_names_ipv4_and_ipv6_are_accepted():
    assert parse_server_addresses("Alpha, 192.0.2.1:7500 ,[2001:DB8::1]:80") == [
        ("alpha", 7400),
        ("192.0.2.1", 7500),
        ("2001:db8::1", 80),
    ]


@pytest.mark.parametrize(
    ("servers", "message"),
    [
        ("alpha:0", "port from 1"),
        ("alpha:65536", "port from 1"),
        ("alpha:", "'alpha:'"),
        ("alpha,,beta", "''"),
        ("root@alpha", "'root@alpha'"),
        ("https://alpha", "'https://alpha'"),
        ("2001:db8::1", "IPV6"),
        ("localhost,beta,gamma", "loopback host localhost"),
    ],
)
def test_invalid_address_is_named(servers, message):
    with pytest.raises(InputError, match=message):
        parse_server_addresses(servers)


@settings(derandomize=True, deadline=None)
@given(st.text("a09.:[], é"))
def test_any_text_gives_valid_addresses_or_an_input_error(servers):
    try:
        addresses = parse_server_addresses(servers)
    except InputError as error:
        assert str(error).startswith("--servers: ")
    else:
        assert all(host.isascii() and host and 0 < port < 2**16 for host, port in addresses)
