"""What the adapter records: controller events, red-light entries and queue lengths."""
