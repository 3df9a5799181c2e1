"""Calls get_or_create for the same keys from several threads, and prints how often it created a row."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import django
from django.conf import settings
from django.db import models, transaction

THREAD_COUNT = 8
KEY_COUNT = 20

settings.configure(DATABASES={"default": {
    "ENGINE": "django.db.backends.mysql", "HOST": sys.argv[1], "PORT": sys.argv[2], "USER": "root", "NAME": "shop",
}})
django.setup()


class Tag(models.Model):
    name = models.CharField(max_length=32, primary_key=True)

    class Meta:
        app_label = "shop"
        db_table = "tags"


class Coupon(models.Model):
    id = models.BigIntegerField(primary_key=True)
    seller_id = models.BigIntegerField()
    code = models.CharField(max_length=32)

    class Meta:
        app_label = "shop"
        db_table = "coupons"


def create_by_primary_key(key, _thread):
    return Tag.objects.get_or_create(name=f"tag-{key}")


def create_by_unique_index(key, thread):
    return Coupon.objects.get_or_create(seller_id=1, code=str(key), defaults={"id": key * THREAD_COUNT + thread})


def create_after_another_write(key, thread):
    Tag.objects.create(name=f"own-{key}-{thread}")
    return create_by_unique_index(KEY_COUNT + key, thread)


def count_creations(get_or_create):
    barrier = threading.Barrier(THREAD_COUNT)

    def run_thread(key, thread):
        barrier.wait()
        with transaction.atomic():
            return get_or_create(key, thread)[1]

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        return sum(sum(pool.map(run_thread, [key] * THREAD_COUNT, range(THREAD_COUNT))) for key in range(KEY_COUNT))


for function in (create_by_primary_key, create_by_unique_index, create_after_another_write):
    print(count_creations(function))
