"""Migrates the contrib applications and a shop, uses the admin site, and runs concurrent checkouts."""

import sys
from concurrent.futures import ThreadPoolExecutor

import django
from django.conf import settings
from django.core.management import call_command
from django.db import OperationalError, models, transaction
from django.test import Client
from django.urls import path

THREAD_COUNT = 8
CHECKOUT_COUNT = 40
RETRYABLE_ERROR_CODE = 1213
CONTRIB_APPLICATIONS = "admin auth contenttypes flatpages messages redirects sessions sites".split()

settings.configure(
    DATABASES={"default": {
        "ENGINE": "django.db.backends.mysql", "HOST": sys.argv[1], "PORT": sys.argv[2], "USER": "root", "NAME": "shop",
    }},
    INSTALLED_APPS=[f"django.contrib.{name}" for name in CONTRIB_APPLICATIONS] + ["shop"],
    MIDDLEWARE=[
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
        "django.contrib.messages.middleware.MessageMiddleware",
    ],
    TEMPLATES=[{"BACKEND": "django.template.backends.django.DjangoTemplates", "APP_DIRS": True}],
    DEFAULT_AUTO_FIELD="django.db.models.AutoField",
    ALLOWED_HOSTS=["testserver"], ROOT_URLCONF=__name__, SECRET_KEY="test", SITE_ID=1, STATIC_URL="/static/", USE_TZ=True,
)
django.setup()

# Models can be imported only after setup.
from django.contrib import admin
from django.contrib.auth.models import Group, Permission, User
from shop.models import LineItem, Order, Product

urlpatterns = [path("admin/", admin.site.urls)]


def use_admin_site():
    client = Client()
    client.force_login(User.objects.create_superuser("admin"))
    permission = Permission.objects.get(codename="view_order")
    client.post("/admin/auth/group/add/", {"name": "support", "permissions": [permission.pk]})
    page = client.get("/admin/auth/group/", {"q": "supp"})
    print(f"status {page.status_code}, {Group.objects.get(permissions=permission)},",
          admin.models.LogEntry.objects.count(), "log entry")


def check_out(index):
    buyer, _ = User.objects.get_or_create(username=f"buyer-{index % 5}")
    try:
        with transaction.atomic():
            product = Product.objects.select_for_update().get(sku="lamp")
            order = Order.objects.create(buyer=buyer, payment_reference=f"payment-{index}")
            LineItem.objects.create(order=order, product=product)
            if product.stock == 0:
                transaction.set_rollback(True)
            else:
                product.stock -= 1
                product.save()
    except OperationalError as error:
        if error.args[0] != RETRYABLE_ERROR_CODE:
            raise
        return check_out(index)
    return Order.objects.filter(payment_reference=f"payment-{index}").update(is_paid=True)


call_command("migrate", verbosity=0)
use_admin_site()
Product.objects.update(sku="lamp")
Product.objects.get().tags.create(name="light")
with ThreadPoolExecutor(THREAD_COUNT) as pool:
    paid_count = sum(pool.map(check_out, range(CHECKOUT_COUNT)))
lamp = Product.objects.get(tags__name="light")
total = LineItem.objects.filter(order__is_paid=True).aggregate(total=models.Sum("product__price"))["total"]
print(f"{lamp.title} {lamp.details}, stock {lamp.stock}, {paid_count} paid, total {total}")
print(User.objects.filter(username__startswith="buyer").delete()[0], "rows deleted")
