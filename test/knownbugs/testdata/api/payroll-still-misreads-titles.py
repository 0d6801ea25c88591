#!/usr/bin/env python3
"""`payroll` still pays files whose title states another currency, or that have payment rows above the header.

Usage: payroll-still-misreads-titles.py BINARY [--control]

--control uses spellings that the fixes of W15 and W16 refuse.
"""

import os

from api_common import Network, run_reproduction

TITLES = ["Amounts in US dollars", "Currency: Swiss francs", "Currency: try", "Name,Account No,Dept,Net Pay\nBob,4,Sales,50", "4,50 XTS,x"]
CONTROL_TITLES = ["Amounts in USD", "Currency: CHF", "Currency: TRY", "Name,Account No,Net Pay\nBob,4,50", "4,50,x"]


def reproduce(binary, is_control):
    with Network(binary, "--validators", 1) as network:
        path, paid_titles = os.path.join(network.root, "payroll.csv"), []
        for title in CONTROL_TITLES if is_control else TITLES:
            with open(path, "w") as file:
                file.write(title + "\nrecipient,amount,reference\n2,100,a\n3,200,b\n")
            if network.run_command("payroll", path, "--from", 1, check=False).returncode == 0:
                paid_titles.append(title)
        return paid_titles, f"expected every file to be refused, got exit 0 with these lines above the header: {paid_titles}"


if __name__ == "__main__":
    run_reproduction(reproduce)
