"""Programs that check qgate from outside."""
